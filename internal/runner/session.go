package runner

// session is a runner's end of a connection from a leader in another process.
type session struct{}

func (*session) scheduleUpdate(*follower) {}
