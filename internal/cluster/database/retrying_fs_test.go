package database

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lengthwise/internal/testing/testutil"
)

func TestFileOperationWaitsOnlyForADescriptor(t *testing.T) {
	for _, testCase := range []struct {
		cause, expectedError           error
		faultDuration, expectedElapsed time.Duration
	}{
		{syscall.EMFILE, nil, time.Second, time.Second},
		{syscall.EMFILE, syscall.EMFILE, time.Hour, descriptorTimeout},
		{syscall.EIO, syscall.EIO, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			fs := RetryingFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
				if time.Since(start) < testCase.faultDuration {
					return testCase.cause
				}
				return nil
			}))}
			if _, err := fs.Create("file", vfs.WriteCategoryUnspecified); !errors.Is(err, testCase.expectedError) {
				t.Errorf("%+v: actual error %v", testCase, err)
			}
			testutil.ExpectEqual(t, "elapsed time", testCase.expectedElapsed, time.Since(start))
		})
	}
}
