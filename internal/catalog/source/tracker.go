package source

import "errors"

// errUnchanged replaces a list that equals the last one which was returned without an error.
var errUnchanged = errors.New("the list is unchanged")

// listTracker converts whole lists into updates.
type listTracker struct {
	report    func(Update)
	endpoints map[string]Endpoint
	// isCurrent is set if the last update had no error, and had the present value of isPartial.
	isCurrent, isPartial bool
}

// completeList ends isPartial with the next update.
func (tracker *listTracker) completeList() { tracker.isCurrent, tracker.isPartial = false, false }

// reportList reports err, the end of an error, or the difference between endpoints and the previous list.
func (tracker *listTracker) reportList(endpoints []Endpoint, err error) {
	var update Update
	switch {
	case err == nil:
		update = tracker.replaceList(endpoints)
	case !errors.Is(err, errUnchanged):
		update.Err = err
	}
	update.IsPartial = tracker.isPartial
	if !tracker.isCurrent || update.Err != nil || len(update.Endpoints)+len(update.DeletedURLs) > 0 {
		tracker.report(update)
	}
	tracker.isCurrent = update.Err == nil
}

func (tracker *listTracker) replaceList(endpoints []Endpoint) (update Update) {
	previous := tracker.endpoints
	tracker.endpoints = make(map[string]Endpoint, len(endpoints))
	for _, endpoint := range endpoints {
		if tracker.endpoints[endpoint.URL] = endpoint; previous[endpoint.URL] != endpoint {
			update.Endpoints = append(update.Endpoints, endpoint)
		}
	}
	for url := range previous {
		if _, isListed := tracker.endpoints[url]; !isListed {
			update.DeletedURLs = append(update.DeletedURLs, url)
		}
	}
	return update
}
