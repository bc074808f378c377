package simserver

import (
	"context"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

// JoinSchedule keeps the last Count servers of a group down at first. They come
// up one by one, the first after Delay and then one every Interval. Both
// durations are divided by Options.TimeScale.
type JoinSchedule struct {
	Count           int
	Delay, Interval time.Duration
}

// ServeGroup runs one Server per listener until ctx ends or a listener fails.
func ServeGroup(ctx context.Context, listeners []net.Listener, options Options, schedule JoinSchedule) error {
	servers := make([]*Server, len(listeners))
	for index := range servers {
		var err error
		if servers[index], err = New(options); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, server := range servers {
		if joinIndex := index - (len(servers) - schedule.Count); joinIndex >= 0 {
			server.simulateCrash(divideDuration(schedule.Delay+time.Duration(joinIndex)*schedule.Interval, server.options.TimeScale))
		}
		group.Go(func() error { return server.Serve(listeners[index]) })
		group.Go(func() error {
			<-ctx.Done()
			return server.Close()
		})
	}
	return group.Wait()
}
