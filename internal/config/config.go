// Package config reads and validates the cluster's YAML file and the environment
// variables and files that hold its secrets. Every error about the file names the file, the line and the key.
//
// A parsed Config has normalized addresses and URLs. A field that is still zero after parsing
// selects the default of the package that consumes it. Marshal omits zero fields, so a program
// can generate a file by filling only the fields that it needs.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v3"
)

// Config is the configuration file, which is the same on every replica.
type Config struct {
	Replicas []Replica `yaml:"replicas"`
	Pools    []Pool    `yaml:"pools"`
	Aliases  []Alias   `yaml:"aliases,omitempty"`
	// ShardCount is the number of Raft groups. It is fixed when the cluster is founded.
	ShardCount int `yaml:"shards,omitempty"`
	// Leaders is "all" or the number of replicas that lead shards. With sidecars, 4 leaders of 20 save a quarter of the
	// cluster's CPU, but nearly double the wait, so the default is all. Set a number where CPU costs more than latency.
	// See journal/leader-count.md.
	Leaders   string    `yaml:"leaders,omitempty"`
	Scheduler Scheduler `yaml:"scheduler,omitempty"`
	// TLS applies to the client and admin listeners.
	TLS           ListenerTLS   `yaml:"tls,omitempty"`
	Retention     Retention     `yaml:"retention,omitempty"`
	Streams       Streams       `yaml:"streams,omitempty"`
	Limits        Limits        `yaml:"limits,omitempty"`
	CORS          CORS          `yaml:"cors,omitempty"`
	Usage         Usage         `yaml:"usage,omitempty"`
	ShutdownGrace time.Duration `yaml:"shutdown_grace,omitempty"`
}

// Replica is one gateway process. Its addresses have the form host:port.
type Replica struct {
	Name   string `yaml:"name"`
	Listen string `yaml:"listen"`
	Peer   string `yaml:"peer"`
	Admin  string `yaml:"admin"`
	// Zone names the machines that can fail together. After parsing it is in lower case.
	Zone string `yaml:"zone,omitempty"`
	// Partition names the replicas that share a log. After parsing it is in lower case.
	Partition string `yaml:"partition,omitempty"`
}

func newDefaultConfig() *Config {
	return &Config{
		ShardCount:    20,
		Scheduler:     newDefaultScheduler(),
		Retention:     newDefaultRetention(),
		Streams:       newDefaultStreams(),
		Limits:        newDefaultLimits(),
		ShutdownGrace: 10 * time.Minute,
	}
}

// Load reads and parses the file at path.
func Load(path string) (*Config, error) {
	data, err := readBoundedFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	return Parse(path, data)
}

// Parse decodes, completes and validates data. It reports every problem that it finds, one per line.
// fileName appears in errors, and relative paths in data are resolved against its directory.
func Parse(fileName string, data []byte) (*Config, error) {
	config := newDefaultConfig()
	document := newDocument(fileName)
	if err := decodeDocument(document, data, config); err != nil {
		return nil, err
	}
	document.validateConfig(config)
	document.validateCORS(&config.CORS)
	document.validateModelNames(config)
	document.validateUsage(config.Usage)
	if err := document.joinErrors(); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(filepath.Dir(fileName))
	if err != nil {
		return nil, fmt.Errorf("resolve directory of %s: %w", fileName, err)
	}
	config.resolvePaths(directory)
	return config, nil
}

// Marshal encodes the configuration as YAML that Parse accepts.
func (c *Config) Marshal() ([]byte, error) {
	var buffer bytes.Buffer
	encoder := yaml.NewEncoder(&buffer)
	encoder.SetIndent(2)
	if err := encoder.Encode(c); err != nil {
		return nil, fmt.Errorf("encode configuration: %w", err)
	}
	return buffer.Bytes(), nil
}

// CheckFiles loads every file that the configuration names and returns their errors.
func (c *Config) CheckFiles() error {
	_, err := c.TLS.LoadConfig()
	for _, pool := range c.Pools {
		_, tlsError := pool.TLS.LoadConfig()
		_, serversError := pool.loadListedServers()
		_, modelError := pool.Scheduler.LoadPredictor()
		err = errors.Join(err, tlsError, serversError, modelError)
	}
	return err
}

func (c *Config) resolvePaths(directory string) {
	paths := []*string{&c.TLS.CertFile, &c.TLS.KeyFile, &c.Scheduler.PredictorModel, &c.Usage.LogDirectory}
	for index := range c.Pools {
		pool := &c.Pools[index]
		paths = append(paths, &pool.ServersFile, &pool.TLS.CAFile, &pool.TLS.CertFile, &pool.TLS.KeyFile,
			&pool.Scheduler.PredictorModel)
		for index := range pool.Sources {
			paths = append(paths, &pool.Sources[index].File, &pool.Sources[index].Kubernetes.Kubeconfig)
		}
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

// maxFileSize bounds the configuration file and a servers file. 100,000 servers take about 4 MiB.
const maxFileSize ByteSize = 16 << 20

func readBoundedFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, int64(maxFileSize)+1))
	if err == nil && ByteSize(len(data)) > maxFileSize {
		return nil, fmt.Errorf("%s exceeds the size limit of %s", path, maxFileSize)
	}
	return data, err
}
