package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWelcomeDescribesTheNodeAndItsHealthCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeURL = "https://node1.a.example"
		h := startHarness(t, func(o *Options) { o.Nodes, o.Config.Nodes.DeviceURL = newFakeNodes(), nodeURL })
		d := h.dial(binarySubprotocol)
		d.send(newHello(h.issueToken("alice", time.Hour), "laptop"))
		if welcome := d.receiveMessage().GetWelcome(); welcome.GetOwnNodeUrl() != nodeURL || !welcome.GetHasCrossOriginHealthCheck() {
			t.Errorf("Welcome is %v, expected own_node_url %s and has_cross_origin_health_check", welcome, nodeURL)
		}
		response, err := h.client.Head("http://a.example/healthz")
		checkNoError(t, err)
		defer response.Body.Close()
		if origin := response.Header.Get("Access-Control-Allow-Origin"); origin != "*" {
			t.Errorf("/healthz allows the origin %q, expected *", origin)
		}
	})
}
