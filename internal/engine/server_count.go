package engine

// CountServers returns the number of listed servers.
func (pool *Pool) CountServers() int { return len(*pool.servers.Load()) }
