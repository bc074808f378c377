package cell

import "slices"

func (cell *cell) refreshHealthReport() {
	var urls []string
	for url, server := range cell.servers {
		if server.isOwned && server.state == ServerDown {
			urls = append(urls, url)
		}
	}
	slices.Sort(urls)
	if cell.health == nil || !slices.Equal(urls, cell.health.DownServers) {
		cell.health = &HealthReport{DownServers: urls}
	}
}

// inheritDownServers keeps a new cell from granting the free slots of a dead server to its most urgent jobs.
func (cell *cell) inheritDownServers() {
	for _, link := range cell.links {
		for _, url := range link.health.GetDownServers() {
			if server := cell.servers[url]; server != nil && server.isServing() && !server.hasPassedCheck {
				cell.setServerState(server, ServerDown, "down in the previous epoch")
				server.checkTime = cell.now
			}
		}
	}
}
