package gateway

import (
	"slices"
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

func TestChangedNodeURLsAreSentOnceUnlessTheyAreEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newFakeNodes()
		d := startHarness(t, func(o *Options) { o.Nodes = nodes }).connect(binarySubprotocol, "laptop")
		expected := []string{"https://node1.a.example", "https://node2.a.example"}
		synctest.Wait()
		nodes.urls = expected
		d.send()
		if urls := d.receiveMessage().GetNodeList().GetNodeUrls(); !slices.Equal(urls, expected) {
			t.Errorf("node_urls is %q, expected %q", urls, expected)
		}
		for _, urls := range [][]string{expected, nil} {
			synctest.Wait()
			nodes.urls = urls
			d.send()
			d.checkKeepAlive()
		}
	})
}
