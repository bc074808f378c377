package config

import (
	"math"
	"testing"
)

func TestLargestQuantumPlusTokenCountDoesNotOverflow(t *testing.T) {
	quantum := Scheduler{QuantumTokenCount: math.MaxInt}.BuildOptions().QuantumTokenCount
	if quantumEnd := quantum + math.MaxInt32; quantumEnd <= math.MaxInt32 {
		t.Errorf("quantum=%d: quantumEnd=%d, expected more than %d", quantum, quantumEnd, math.MaxInt32)
	}
}
