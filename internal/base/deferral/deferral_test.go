package deferral

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestFirstReportExtendsEveryTimeout(t *testing.T) {
	for reportCount, expected := range []time.Duration{4 * time.Second, 15 * time.Second, 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			outer, cancelOuter := WithTimeout(t.Context(), 4*time.Second)
			defer cancelOuter()
			inner, cancelInner := WithTimeout(outer, 5*time.Second)
			defer cancelInner()
			for range reportCount {
				time.Sleep(time.Second)
				Report(inner, 10*time.Second)
			}
			<-inner.Done()
			if actual := time.Since(startTime); actual != expected || !errors.Is(context.Cause(inner), context.DeadlineExceeded) {
				t.Errorf("reportCount=%d: expected a timeout after %s, actual %v after %s",
					reportCount, expected, context.Cause(inner), actual)
			}
		})
	}
}
