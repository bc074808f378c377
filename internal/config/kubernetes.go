package config

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// kubernetesNamePattern matches the names of objects, namespaces and ports.
var kubernetesNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]{0,251}[a-z0-9])?$`)

// KubernetesSource selects pods. Exactly one of Service and InferencePool is set. It is a comparable value.
type KubernetesSource struct {
	// Kubeconfig is the only source of the API server's address and credentials.
	Kubeconfig string `yaml:"kubeconfig,omitempty"`
	// Namespace defaults to that of Kubeconfig.
	Namespace     string `yaml:"namespace,omitempty"`
	Service       string `yaml:"service,omitempty"`
	InferencePool string `yaml:"inference_pool,omitempty"`
	// Port is the name of a Service's port, or the number of a port of the pods. The default is the Service's only port,
	// or each target port of the InferencePool.
	Port string `yaml:"port,omitempty"`
	// Scheme defaults to http.
	Scheme string `yaml:"scheme,omitempty"`
}

// GetPortNumber returns 0 unless Port is a valid number.
func (s KubernetesSource) GetPortNumber() int {
	number, err := strconv.ParseUint(s.Port, 10, 16)
	if err != nil {
		return 0
	}
	return int(number)
}

// FormatName returns a text that differs between two sources that may list different servers.
func (s KubernetesSource) FormatName() string {
	kind := "Service"
	if s.InferencePool != "" {
		kind = "InferencePool"
	}
	name := strings.TrimPrefix(s.Namespace+"/"+cmp.Or(s.Service, s.InferencePool), "/")
	return fmt.Sprintf("%s %s through %s", kind, strings.TrimSuffix(name+":"+s.Port, ":"), s.Kubeconfig)
}

func (d *document) validateKubernetesSource(key string, source *KubernetesSource) {
	if source.Kubeconfig == "" {
		d.reportError(key+".kubeconfig", "the path of a kubeconfig file is required; deploy/helm has one for a pod")
	}
	if (source.Service == "") == (source.InferencePool == "") {
		d.reportError(key, "expected exactly one of service and inference_pool")
	}
	d.validateKubernetesName(key+".namespace", &source.Namespace)
	d.validateKubernetesName(key+".service", &source.Service)
	d.validateKubernetesName(key+".inference_pool", &source.InferencePool)
	if strings.Contains(source.Service, ".") {
		d.reportError(key+".service", "found %q, expected a name without a domain; the namespace has its own key",
			source.Service)
	}
	switch isNumeric := strings.Trim(source.Port, "+-.0123456789") == ""; {
	case source.Port == "" || source.GetPortNumber() > 0:
	case isNumeric || source.InferencePool != "":
		d.reportError(key+".port", "expected a number from 1 to 65535, or for a Service a name, found %.70q", source.Port)
	default:
		d.validateKubernetesName(key+".port", &source.Port)
	}
	if source.Scheme = strings.TrimSuffix(source.Scheme, "://"); source.Scheme != "" {
		d.normalizeChoice(key+".scheme", &source.Scheme, "http", "https", sidecarScheme)
	}
}

func (d *document) validateKubernetesName(key string, name *string) {
	if *name = strings.ToLower(*name); *name != "" && !kubernetesNamePattern.MatchString(*name) {
		d.reportError(key, "expected a name of letters, digits, '.' or '-', found %.70q", *name)
	}
}
