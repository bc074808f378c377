//go:build !linux

package runtimetuning

const canHoldProcessor = false

func sleepOnProcessor() {}
