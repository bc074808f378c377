package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// maxLabelLength bounds a revision label.
const maxLabelLength = 128

// Source lists servers of a pool. Exactly one of Servers, File, DNS, Kubernetes and Registration is set. The other
// fields apply to each of its servers that does not set its own.
type Source struct {
	Servers []Server `yaml:"servers,omitempty"`
	// File names a YAML or JSON list in the form of Servers.
	File string `yaml:"file,omitempty"`
	// DNS is a URL whose host name resolves to one address for each server.
	DNS        string           `yaml:"dns,omitempty"`
	Kubernetes KubernetesSource `yaml:"kubernetes,omitempty"`
	// Registration lists the sidecars that register themselves.
	Registration bool   `yaml:"registration,omitempty"`
	Slots        int    `yaml:"slots,omitempty"`
	Zone         string `yaml:"zone,omitempty"`
	Revision     string `yaml:"revision,omitempty"`
	Preemptible  bool   `yaml:"preemptible,omitempty"`
}

// Server is a generation server, written as a URL or as a mapping. After parsing, URL is normalized.
type Server struct {
	URL   string `yaml:"url"`
	Slots int    `yaml:"slots,omitempty"`
	Zone  string `yaml:"zone,omitempty"`
	// Revision distinguishes the server's weights from others that the engine reports alike.
	Revision string `yaml:"revision,omitempty"`
	// Preemptible marks a server that its provider may reclaim at short notice.
	Preemptible bool `yaml:"preemptible,omitempty"`
}

// ListSources returns servers, servers_file, servers_dns and the elements of sources, each with its slot count.
// For a URL that several of them list, the first takes precedence.
func (p *Pool) ListSources() []Source {
	sources := slices.Concat([]Source{{Servers: p.Servers}, {File: p.ServersFile}, {DNS: p.ServersDNS}}, p.Sources)
	sources = slices.DeleteFunc(sources, func(source Source) bool { return source.countKinds() == 0 })
	for index := range sources {
		sources[index].Slots = cmp.Or(sources[index].Slots, p.Slots)
	}
	return sources
}

func (s Source) countKinds() (count int) {
	for _, isSet := range []bool{len(s.Servers) > 0, s.File != "", s.DNS != "", s.Kubernetes != KubernetesSource{}, s.Registration} {
		if isSet {
			count++
		}
	}
	return count
}

// ApplyDefaults returns servers with the source's values in place of those that they do not set.
func (s Source) ApplyDefaults(servers []Server) []Server {
	completed := make([]Server, len(servers))
	for index, server := range servers {
		completed[index] = s.CompleteServer(server)
	}
	return completed
}

// CompleteServer is ApplyDefaults for one server.
func (s Source) CompleteServer(server Server) Server {
	return Server{
		URL: server.URL, Slots: cmp.Or(server.Slots, s.Slots), Zone: cmp.Or(server.Zone, s.Zone),
		Revision: cmp.Or(server.Revision, s.Revision), Preemptible: server.Preemptible || s.Preemptible,
	}
}

// formatLocation returns a text that two sources of a pool must not share, or "" for a list.
func (s Source) formatLocation() string {
	if s.Registration {
		return "registration"
	}
	if s.Kubernetes != (KubernetesSource{}) {
		return s.Kubernetes.FormatName()
	}
	return cmp.Or(s.File, s.DNS)
}

// ReadFile returns the content of File.
func (s Source) ReadFile() ([]byte, error) { return readBoundedFile(s.File) }

// ParseFile returns the servers in data, which is the content of File. An empty file is an error, because a file that
// is being rewritten is briefly empty.
func (s Source) ParseFile(data []byte) ([]Server, error) {
	var servers []Server
	document := newDocument(s.File)
	if err := decodeDocument(document, data, &servers); err != nil {
		return nil, err
	}
	if servers == nil {
		document.reportError("", "the file is empty; write [] for no servers")
	}
	document.validateServers("", servers, s.Slots)
	if err := document.joinErrors(); err != nil {
		return nil, err
	}
	return s.ApplyDefaults(servers), nil
}

// loadListedServers returns the servers of the pool's lists and files, once for each URL. It also fails if a
// kubeconfig cannot be read, which otherwise only the catalog's leader would notice.
func (p *Pool) loadListedServers() ([]Server, error) {
	var servers []Server
	for _, source := range p.ListSources() {
		if path := source.Kubernetes.Kubeconfig; path != "" {
			if _, err := readBoundedFile(path); err != nil {
				return nil, fmt.Errorf("pool %q: kubeconfig: %w", p.Model, err)
			}
		}
		if servers = append(servers, source.ApplyDefaults(source.Servers)...); source.File == "" {
			continue
		}
		data, err := source.ReadFile()
		if err != nil {
			return nil, fmt.Errorf("pool %q: servers file: %w", p.Model, err)
		}
		listed, err := source.ParseFile(data)
		if err != nil {
			return nil, err
		}
		servers = append(servers, listed...)
	}
	slices.SortStableFunc(servers, func(left, right Server) int { return cmp.Compare(left.URL, right.URL) })
	return slices.CompactFunc(servers, func(left, right Server) bool { return left.URL == right.URL }), nil
}

// validateSources checks the keys that list the pool's servers.
func (d *document) validateSources(key string, pool *Pool) {
	if pool.ServersDNS != "" {
		d.validateURL(key+".servers_dns", &pool.ServersDNS)
	}
	d.validateSlots(key+".slots", pool.Slots)
	d.validateServers(key+".servers", pool.Servers, pool.Slots)
	keyByLocation := map[string]string{pool.ServersFile: key + ".servers_file", pool.ServersDNS: key + ".servers_dns"}
	for index := range pool.Sources {
		sourceKey, source := formatElementKey(key+".sources", index), &pool.Sources[index]
		d.validateSource(sourceKey, source, cmp.Or(source.Slots, pool.Slots))
		if location := source.formatLocation(); location != "" {
			d.checkUnique(keyByLocation, sourceKey, location)
		}
	}
	sources := pool.ListSources()
	if len(sources)+len(pool.Sources) == 0 {
		d.reportError(key+".servers", "at least one of servers, servers_file, servers_dns and sources is required")
	}
	if slices.ContainsFunc(sources, Source.lacksSlots) {
		d.reportError(key+".slots", "the number of concurrent generations per server is required")
	}
	for index, name := range pool.ServedModels {
		if pool.ServedModels[index] = strings.TrimSpace(name); pool.ServedModels[index] == "" {
			d.reportError(formatElementKey(key+".served_models", index), "expected a model name")
		}
	}
}

func (s Source) lacksSlots() bool {
	return s.Slots == 0 &&
		(len(s.Servers) == 0 || slices.ContainsFunc(s.Servers, func(server Server) bool { return server.Slots == 0 }))
}

func (d *document) validateSource(key string, source *Source, defaultSlots int) {
	if count := source.countKinds(); count != 1 {
		d.reportError(key, "expected exactly one of servers, file, dns, kubernetes and registration, found %d", count)
	}
	if source.DNS != "" {
		d.validateURL(key+".dns", &source.DNS)
	}
	if source.Kubernetes != (KubernetesSource{}) {
		d.validateKubernetesSource(key+".kubernetes", &source.Kubernetes)
	}
	d.validateSlots(key+".slots", source.Slots)
	d.validateGroupName(key+".zone", &source.Zone)
	d.validateLabel(key+".revision", &source.Revision)
	d.validateServers(key+".servers", source.Servers, defaultSlots)
}

func (d *document) validateServers(key string, servers []Server, defaultSlots int) {
	keyByURL := map[string]string{}
	for index := range servers {
		serverKey, server := formatElementKey(key, index), &servers[index]
		if d.validateURL(serverKey, &server.URL) {
			d.checkUnique(keyByURL, serverKey, server.URL)
		}
		d.validateSlots(serverKey+".slots", server.Slots)
		d.validateGroupName(serverKey+".zone", &server.Zone)
		d.validateLabel(serverKey+".revision", &server.Revision)
		server.Slots = cmp.Or(server.Slots, defaultSlots)
	}
}

// NormalizeServer applies the checks of a servers file to one server.
func NormalizeServer(server Server) (Server, error) {
	if server.Slots < 0 {
		return Server{}, CheckSlotCount(server.Slots)
	}
	document, servers := newDocument(""), []Server{server}
	if document.validateServers("", servers, 0); len(document.errors) > 0 {
		first := document.errors[0]
		return Server{}, fmt.Errorf("%s: %s", cmp.Or(strings.TrimLeft(first.Key, "[0]."), "url"), first.Message)
	}
	return servers[0], nil
}

func (d *document) validateLabel(key string, label *string) {
	if *label = strings.TrimSpace(*label); len(*label) > maxLabelLength ||
		strings.ContainsFunc(*label, unicode.IsControl) {
		d.reportError(key, "expected a single line of at most %d bytes, found %.140q", maxLabelLength, *label)
	}
}
