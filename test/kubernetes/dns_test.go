//go:build external && linux

package kubernetes

import (
	"encoding/json"
	"net"
	"net/http"
	"net/netip"
	"strings"

	"golang.org/x/net/dns/dnsmessage"
	discoveryv1 "k8s.io/api/discovery/v1"

	"lengthwise/internal/testing/testutil"
)

// bridgeAddress is where the pods reach the name server and the API server.
const bridgeAddress = "203.0.113.1"

// startNameServer answers from the EndpointSlices. Without kube-proxy, every Service resolves like a headless one.
func (plane *controlPlane) startNameServer() {
	socket, err := net.ListenPacket("udp", bridgeAddress+":53")
	testutil.RequireNoError(plane.t, err)
	plane.t.Cleanup(func() { socket.Close() })
	go func() {
		for {
			packet := make([]byte, 1500)
			size, client, err := socket.ReadFrom(packet)
			if err != nil {
				return
			}
			go func() { _, _ = socket.WriteTo(plane.answerQuery(packet[:size]), client) }()
		}
	}()
}

func (plane *controlPlane) answerQuery(packet []byte) []byte {
	var query dnsmessage.Message
	if query.Unpack(packet) != nil || len(query.Questions) != 1 {
		return nil
	}
	question := query.Questions[0]
	answer := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true, RecursionAvailable: true},
		Questions: query.Questions,
	}
	if question.Type == dnsmessage.TypeA {
		for _, address := range plane.resolveName(question.Name.String()) {
			answer.Answers = append(answer.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(address).As4()},
			})
		}
		if len(answer.Answers) == 0 {
			answer.RCode = dnsmessage.RCodeNameError
		}
	}
	packet, _ = answer.Pack()
	return packet
}

// resolveName takes [HOST.]SERVICE.NAMESPACE.svc.cluster.local, with its final dot.
func (plane *controlPlane) resolveName(name string) (addresses []string) {
	name, isInCluster := strings.CutSuffix(name, ".svc.cluster.local.")
	labels := strings.Split(name, ".")
	if name == "kubernetes.default" {
		return []string{bridgeAddress}
	} else if !isInCluster || len(labels) < 2 || len(labels) > 3 {
		return nil
	}
	answer, _ := plane.sendCall(http.MethodGet, "/apis/discovery.k8s.io/v1/namespaces/"+labels[len(labels)-1]+
		"/endpointslices?resourceVersion=0&labelSelector=kubernetes.io/service-name="+labels[len(labels)-2], "")
	var list discoveryv1.EndpointSliceList
	_ = json.Unmarshal([]byte(answer), &list) // A failed call lists nothing.
	for _, slice := range list.Items {
		for _, endpoint := range slice.Endpoints {
			if *endpoint.Conditions.Ready && (len(labels) == 2 || endpoint.Hostname != nil && *endpoint.Hostname == labels[0]) {
				addresses = append(addresses, endpoint.Addresses...)
			}
		}
	}
	return addresses
}
