//go:build external && linux

package kubernetes

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"lengthwise/internal/testing/testutil"
)

const (
	currentImage  = "registry.example.com/lengthwise:v0.5.0"
	previousImage = "registry.example.com/lengthwise:v0.1.0"
	controllers   = "endpointslice,statefulset,deployment,replicaset,job,garbagecollector,disruption," +
		"horizontalpodautoscaling,persistentvolume-binder,pvc-protection,root-ca-cert-publisher"
	volumeCount = 30
)

// startNodes starts a control plane with six nodes in zone a, and two in each of the zones b and c.
func startNodes(t *testing.T) *kubelet {
	plane := startControlPlane(t, controllers)
	plane.startProcess("kube-scheduler", "--leader-elect=false", "--secure-port=0", "--kubeconfig="+plane.adminKubeconfig)
	for index, zone := range "aaaaaabbcc" {
		plane.sendObject(http.MethodPost, "/api/v1/nodes", fmt.Sprintf(`{apiVersion: v1, kind: Node,
			metadata: {name: %c%d, labels: {topology.kubernetes.io/zone: %[1]c, kubernetes.io/hostname: %[1]c%d}},
			status: {allocatable: {cpu: 64, memory: 256Gi, pods: 110, nvidia.com/gpu: 8}}}`, zone, index))
	}
	for index := range volumeCount {
		plane.sendObject(http.MethodPost, "/api/v1/persistentvolumes", fmt.Sprintf(`{apiVersion: v1, kind: PersistentVolume,
			metadata: {name: volume-%d}, spec: {capacity: {storage: 50Gi}, accessModes: [ReadWriteOnce], hostPath: {path: /unused}}}`,
			index))
	}
	plane.startNameServer()
	images := map[string]image{currentImage: unpackImage(t)}
	if os.Getenv("PREVIOUS_RELEASE_DIRECTORY") != "" {
		images[previousImage] = buildPreviousImage(t, images[currentImage])
	}
	return startKubelet(plane, images)
}

func TestChart(t *testing.T) {
	node := startNodes(t)
	for name, test := range map[string]func(*testing.T, *installation){
		"recipe": testRecipe, "partitions": testPartitions, "upgrade": testUpgradeFromManifests, "mistakes": testMistakes,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newInstallation(t, node, name))
		})
	}
}

func testRecipe(t *testing.T, user *installation) {
	user.createServers("my-model-server")
	user.createServers("my-model-spot")
	user.run(fmt.Sprintf(`cp %q/*_{podmonitors,prometheusrules}.yaml .; cat monitoring.* | kubectl create -f -
		kubectl wait --for condition=established crd --all`, os.Getenv("MONITORING_CRD_DIRECTORY")))
	user.writeFile("values.yaml", readManualBlock(t, "### 2. Write `values.yaml`")+
		"zones: [a, b, c]\nfrontends: {enabled: true, minCount: 2}\nmonitoring: {enabled: true}\n")
	user.run(readManualBlock(t, "### 3. Install"))

	testutil.ExpectEqual(t, "replicas per zone", "1 2 2", user.run(`kubectl get pod -l app.kubernetes.io/name=lengthwise \
		--no-headers -o custom-columns=:spec.nodeName | cut -c 1 | sort | uniq -c | awk '{print $1}' | sort | xargs`))
	user.repeatUntilSuccess(`[[ $(kubectl get deployment lengthwise-frontend -o jsonpath={.status.readyReplicas}) == 2 ]]`)
	testutil.ExpectEqual(t, "warnings about the sync marker", "", user.run(`grep 'sync marker' "$PODS"/*/lengthwise.log || true`))
	user.run(`curl_in lengthwise-0 https://lengthwise:9081/metrics --oauth2-bearer "$(sed -n 's/.*READ_TOKEN=//p' secrets.env)"`)

	t.Log("A key has one reply at the replicas, at the front ends and at an application's proxy.")
	user.run(`kubectl create secret generic my-application --from-literal LENGTHWISE_API_KEY=unused
		sed 's/replicas: 2/replicas: 1/' deploy/examples/application.yaml | kubectl apply -f -
		kubectl rollout status deployment my-application`)
	application := user.run(`kubectl get pod -l app.kubernetes.io/name=my-application -o jsonpath={.items[0].metadata.name}`)
	expected := user.fetchReply(application, "https://lengthwise:8081", "first").Get("id").Str
	for _, url := range []string{"https://lengthwise-frontend:8081", "http://127.0.0.1:8080"} {
		testutil.ExpectEqual(t, "ID at "+url, expected, user.fetchReply(application, url, "first").Get("id").Str)
	}
	checkSpotServerLeaves(t, user, application)

	t.Log("The disruption budget allows one eviction.")
	const evict = `kubectl create --raw /api/v1/namespaces/recipe/pods/%[1]s/eviction -f - \
		<<<'{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%[1]s"}}'`
	user.repeatUntilSuccess(fmt.Sprintf(evict, "lengthwise-4"))
	_, err := user.execute(fmt.Sprintf(evict, "lengthwise-3"))
	testutil.ExpectErrorContains(t, err, "disruption budget")
}

// checkSpotServerLeaves streams replies from both servers while the pod of one terminates.
// An unknown field pins more of them than one server has slots, so some need that pod's engine until their end.
func checkSpotServerLeaves(t *testing.T, user *installation, application string) {
	user.repeatUntilSuccess(`[[ $(kubectl exec lengthwise-0 -- lengthwise server list | grep -c 'sidecar://.* healthy') == 2 ]]`)
	const streamCount, tokenCount = 24, 300
	user.run(fmt.Sprintf(`for index in $(seq %d); do
			curl_in %s https://lengthwise-frontend:8081/v1/chat/completions --no-buffer --retry 20 \
				--header "Idempotency-Key: stream-$index" --json '{"model": "my-model",
				"stream": true, "stream_options": {"include_usage": true}, '"$( ((index <= 4)) || echo '"custom_params": {},')"'
				"max_tokens": %[3]d, "messages": [{"role": "user", "content": "Write %[3]d words."}]}' >stream-$index &
		done
		until (($(grep -l '"content"' stream-* | wc -l) == %[1]d)); do sleep 0.1; done
		kubectl scale deployment my-model-spot --replicas 0
		wait`, streamCount, application, tokenCount))
	for index := 1; index <= streamCount; index++ {
		end := user.run(fmt.Sprintf(`grep ^data: stream-%d | tail -n 2`, index))
		if !strings.Contains(end, fmt.Sprintf(`"completion_tokens":%d,`, tokenCount)) || !strings.HasSuffix(end, "[DONE]") {
			t.Errorf("stream %d: expected %d tokens and [DONE], actual %s", index, tokenCount, end)
		}
	}
	user.repeatUntilSuccess(`[[ $(kubectl exec lengthwise-0 -- lengthwise server list | grep -c sidecar://) == 1 ]]`)
}

// testPartitions also covers clear text, the restricted pod security level and servers in another namespace.
func testPartitions(t *testing.T, user *installation) {
	user.run(`kubectl label namespace partitions pod-security.kubernetes.io/enforce=restricted
		kubectl delete secret lengthwise-tls; kubectl create namespace servers
		sed 's/replicas: 4/replicas: 1/' deploy/examples/vllm.yaml | kubectl apply --namespace servers -f -
		kubectl expose --namespace servers deployment my-model-server --port 80 --target-port 8000`)
	user.writeFile("values.yaml", `
image: {repository: registry.example.com/lengthwise}
secretName: lengthwise
tls: {enabled: false}
partitions: [main, b]
replicas: {count: 3}
config:
  shards: 4
  shutdown_grace: 1h30m
  pools:
    - {model: my-model, slots: 16, sources: [{kubernetes: {namespace: servers, service: my-model-server}}]}
`)
	t.Log("An upgrade completes an installation whose founding could not run. Later ones found nothing.")
	user.run(`helm install gateway deploy/helm --values values.yaml --set replicas.nodeSelector.absent=label,replicas.podLabels.stuck=pod
		helm upgrade gateway deploy/helm --values values.yaml
		kubectl wait statefulset --all --for jsonpath={.status.observedGeneration}=2 --timeout 3m
		kubectl delete pod -l stuck=pod --ignore-not-found`)
	user.repeatUntilSuccess(`kubectl wait job/gateway-init-2 --for jsonpath={.status.succeeded}=1 --timeout 10s`)
	user.run(`helm upgrade gateway deploy/helm --values values.yaml --wait`)
	testutil.ExpectEqual(t, "Jobs", "", user.run(`kubectl get job -o name`))
	testutil.ExpectEqual(t, "termination grace", "5415",
		user.run(`kubectl get pod gateway-b-0 -o jsonpath={.spec.terminationGracePeriodSeconds}`))
	user.repeatUntilSuccess(`kubectl exec gateway-b-0 -- lengthwise status --check`)
	expected := user.fetchReply("gateway-0", "http://gateway-0.gateway-peers:8081", "first").Get("id").Str
	actual := user.fetchReply("gateway-0", "http://gateway-b-2.gateway-peers:8081", "first").Get("id").Str
	testutil.ExpectEqual(t, "ID in the other partition", expected, actual)
}

func testUpgradeFromManifests(t *testing.T, user *installation) {
	if os.Getenv("PREVIOUS_RELEASE_DIRECTORY") == "" {
		t.Skip("the clone lacks the previous release")
	}
	user.createServers("my-model-server")
	user.run(fmt.Sprintf(`kubectl expose deployment my-model-server --name my-model-servers --cluster-ip None --port 8000
		kubectl apply -k %[1]q/deploy/kubernetes
		{ echo 'image: {repository: registry.example.com/lengthwise}'; echo config:
			sed -n '/^pools:/,$s/^/  /p' %[1]q/deploy/kubernetes/lengthwise.yaml; } >values.yaml`,
		os.Getenv("PREVIOUS_RELEASE_DIRECTORY")))
	user.repeatUntilSuccess(`kubectl exec lengthwise-0 -- lengthwise status --check --ca-file /etc/lengthwise-tls/ca.crt`)
	const listKeptObjects = `kubectl get persistentvolumeclaim,service -o custom-columns=:metadata.uid`
	expectedReply, expectedObjects := user.fetchReply("lengthwise-0", "https://lengthwise:8081", "first"), user.run(listKeptObjects)

	user.run(readManualBlock(t, "## Upgrade from the manifests of 0.4"))
	testutil.ExpectEqual(t, "claims and Services", expectedObjects, user.run(listKeptObjects))
	testutil.ExpectEqual(t, "stored reply", expectedReply.Raw, user.fetchReply("lengthwise-0", "https://lengthwise:8081", "first").Raw)
	checkRestore(t, user, user.fetchReply("lengthwise-0", "https://lengthwise:8081", "second").Raw)

	_, err := user.execute(`helm upgrade lengthwise deploy/helm --values values.yaml --set 'partitions={a,b}'`)
	testutil.ExpectErrorContains(t, err, "would abandon the volumes")
}

// checkRestore moves the cluster of user to three replicas in another namespace.
func checkRestore(t *testing.T, user *installation, expectedReply string) {
	restored := newInstallation(t, user.node, "restored")
	restored.writeFile("values.yaml", user.run(`cat values.yaml; echo 'replicas: {count: 3}'`))
	// Joining the pod's network stands in for port forwarding.
	user.run(fmt.Sprintf(`set -a; . ./secrets.env; nsenter --target "$(cat "$PODS/lengthwise-0/pid")" --net \
		%q/usr/local/bin/lengthwise backup %q/backup --ca-file tls.crt`, user.node.images[currentImage].root, restored.directory))
	restored.run(readManualBlock(t, "## Backup and restore"))
	testutil.ExpectEqual(t, "restored reply", expectedReply, restored.fetchReply("lengthwise-1", "https://lengthwise:8081", "second").Raw)
}

func testMistakes(t *testing.T, user *installation) {
	user.writeFile("values.yaml", readManualBlock(t, "### 2. Write `values.yaml`"))
	for assignment, expected := range map[string]string{
		"image.repository=":                  "image.repository is required",
		"config=null":                        "config.pools is required",
		"config.tls.cert_file=a":             "config.tls is set by the chart",
		"config.shutdown_grace=600":          `missing unit in duration "600"`,
		"frontend.enabled=true":              "'frontend' not allowed",
		"replicas.zoneByName.lengthwise-0=a": "lacks lengthwise-1",
	} {
		_, err := user.execute(`helm template lengthwise deploy/helm --values values.yaml --set ` + assignment)
		testutil.ExpectErrorContains(t, err, expected)
	}
}
