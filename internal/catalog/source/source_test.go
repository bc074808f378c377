package source

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
)

// watchedList is the list that the updates of a source add up to.
type watchedList struct {
	t           *testing.T
	mutex       sync.Mutex
	endpoints   map[string]Endpoint
	err         error
	changeCount int
	isPartial   bool
}

func watchSource(t *testing.T, configured config.Source, lookupHost LookupHost) *watchedList {
	return watchList(t, ListSources(&config.Pool{Slots: 4, Sources: []config.Source{configured}}, lookupHost, nil)[0])
}

func watchList(t *testing.T, source Source) *watchedList {
	list := &watchedList{t: t, endpoints: map[string]Endpoint{}}
	go source.Watch(t.Context(), func(update Update) {
		list.mutex.Lock()
		defer list.mutex.Unlock()
		list.err, list.changeCount = update.Err, list.changeCount+len(update.Endpoints)+len(update.DeletedURLs)
		list.isPartial = update.IsPartial
		for _, endpoint := range update.Endpoints {
			list.endpoints[endpoint.URL] = endpoint
		}
		for _, url := range update.DeletedURLs {
			delete(list.endpoints, url)
		}
	})
	return list
}

func (list *watchedList) expectAfter(delay time.Duration, expectedError string, expectedURLs ...string) {
	list.t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	list.mutex.Lock()
	defer list.mutex.Unlock()
	testutil.ExpectEqual(list.t, "URLs", fmt.Sprint(expectedURLs), fmt.Sprint(slices.Sorted(maps.Keys(list.endpoints))))
	if expectedError == "" {
		testutil.ExpectEqual(list.t, "error", nil, list.err)
	} else {
		testutil.ExpectErrorContains(list.t, list.err, expectedError)
	}
}

func TestFileSourceReportsChangesAndKeepsItsListOnErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "servers.yaml")
	synctest.Test(t, func(t *testing.T) {
		list := watchSource(t, config.Source{File: path, Zone: "east"}, nil)
		list.expectAfter(0, "no such file")
		for _, step := range []struct{ content, expectedError, expectedURLs string }{
			{"[http://a, http://b]", "", "http://a http://b"},
			{"", "the file is empty", "http://a http://b"},
			{"[http://a, http://b]", "", "http://a http://b"},
			{"[http://a, c]", "invalid URL", "http://a http://b"},
			{"[http://a, http://c]", "", "http://a http://c"},
		} {
			testutil.RequireNoError(t, os.WriteFile(path, []byte(step.content), 0o600))
			list.expectAfter(3*PollInterval, step.expectedError, strings.Fields(step.expectedURLs)...)
		}
		testutil.ExpectEqual(t, "changed endpoints", 4, list.changeCount)
		expected := config.Server{URL: "http://c", Slots: 4, Zone: "east"}
		testutil.ExpectEqual(t, "endpoint", expected, list.endpoints["http://c"].Server)
	})
}

func TestDNSSourceTakesOnlyLastingAbsenceForEmptyList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answer atomic.Value
		answer.Store("192.0.2.1")
		list := watchSource(t, config.Source{DNS: "http://engines"}, func(context.Context, string) ([]string, error) {
			text := answer.Load().(string)
			if net.ParseIP(text) == nil {
				return nil, &net.DNSError{Err: text, IsNotFound: text == "NXDOMAIN"}
			}
			return []string{text}, nil
		})
		list.expectAfter(0, "", "http://192.0.2.1")
		for range 2 {
			answer.Store("NXDOMAIN")
			list.expectAfter(absenceTimeout-time.Second, "NXDOMAIN", "http://192.0.2.1")
			answer.Store("SERVFAIL")
			list.expectAfter(time.Hour, "SERVFAIL", "http://192.0.2.1")
		}
		answer.Store("NXDOMAIN")
		list.expectAfter(absenceTimeout+time.Second, "")
		answer.Store("192.0.2.1")
		list.expectAfter(PollInterval, "", "http://192.0.2.1")
		answer.Store("2001:db8::1")
		list.expectAfter(PollInterval, "", "http://[2001:db8::1]")
	})
}

func TestDNSDiscoversSidecars(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lookupHost := func(context.Context, string) ([]string, error) { return []string{"::1"}, nil }
		watchSource(t, config.Source{DNS: "sidecar://servers:7100"}, lookupHost).expectAfter(0, "",
			"sidecar://[::1]:7100")
	})
}

func (list *watchedList) checkPartial() bool {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	return list.isPartial
}
