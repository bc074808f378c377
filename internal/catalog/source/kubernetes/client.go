package kubernetes

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/go-logr/logr"
	utilnet "k8s.io/apimachinery/pkg/util/net"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	"k8s.io/klog/v2"

	"lengthwise/internal/base/version"
	"lengthwise/internal/config"
)

// discardLibraryLog keeps client-go's text lines out of the JSON log. Its failures are reported as those of the source.
var discardLibraryLog = sync.OnceFunc(func() { klog.SetLogger(logr.Discard()) })

// client is the connection of one source to its API server.
type client struct {
	resources dynamic.Interface
	http      *http.Client
	namespace string
	// changed has a value after a change of any of the client's collections.
	changed    chan struct{}
	goroutines sync.WaitGroup
}

func loadKubeconfig(source config.KubernetesSource) (_ *rest.Config, namespace string, err error) {
	discardLibraryLog()
	// The usual loader would fall back to the environment's credentials if the file is empty.
	loaded, err := clientcmd.LoadFromFile(source.Kubeconfig)
	if err == nil {
		err = clientcmd.ResolveLocalPaths(loaded)
	}
	if err != nil {
		return nil, "", fmt.Errorf("kubeconfig %s: %w", source.Kubeconfig, err)
	}
	current := loaded.Contexts[loaded.CurrentContext]
	if current == nil {
		return nil, "", fmt.Errorf("kubeconfig %s: current-context=%q, expected the name of one of its contexts",
			source.Kubeconfig, loaded.CurrentContext)
	}
	settings, err := clientcmd.NewNonInteractiveClientConfig(*loaded, "", &clientcmd.ConfigOverrides{}, nil).ClientConfig()
	if err != nil {
		return nil, "", fmt.Errorf("kubeconfig %s: %w", source.Kubeconfig, err)
	}
	return settings, cmp.Or(source.Namespace, current.Namespace, readTokenNamespace(settings), "default"), nil
}

// readTokenNamespace returns the namespace of a service account, which Kubernetes mounts beside its token, or "".
func readTokenNamespace(settings *rest.Config) string {
	if settings.BearerTokenFile == "" {
		return ""
	}
	content, _ := os.ReadFile(filepath.Join(filepath.Dir(settings.BearerTokenFile), "namespace"))
	return strings.TrimSpace(string(content))
}

func newClient(source config.KubernetesSource) (*client, error) {
	settings, namespace, err := loadKubeconfig(source)
	if err != nil {
		return nil, err
	}
	// The default limit of five requests a second would delay the pages of a long list.
	settings.UserAgent, settings.QPS = "lengthwise/"+version.GetVersion(), -1
	created := &client{namespace: namespace, changed: make(chan struct{}, 1)}
	if created.http, err = rest.HTTPClientFor(settings); err == nil {
		created.resources, err = dynamic.NewForConfigAndClient(settings, created.http)
	}
	if err != nil {
		return nil, fmt.Errorf("kubeconfig %s: %w", source.Kubeconfig, err)
	}
	return created, nil
}

// close waits for the collections, whose contexts must have ended.
func (client *client) close() {
	client.goroutines.Wait()
	utilnet.CloseIdleConnectionsFor(client.http.Transport)
}
