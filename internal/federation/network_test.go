package federation

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/limits"
)

func TestLinkLastsWhileEitherSideRequiresIt(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("required by server ", index), func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				a, b := f.servers[index], f.servers[1-index]
				release, releaseSecond := a.Require(b.name), a.Require(b.name)
				waitUntil(t, "dialer is up", 3*roundTrip, func() bool { return a.getLink(b) != nil })
				releaseSecond()
				releaseSecond()
				time.Sleep(2 * idleTimeout)
				expectUpCount(t, a, b, 1)
				if measured := a.getPeerStatus(b).RoundTripMs; measured != 40 {
					t.Errorf("round trip is %v ms, expected 40", measured)
				}
				release()
				time.Sleep(idleTimeout - 2*time.Second)
				expectUpCount(t, a, b, 1)
				waitUntil(t, "idle close", 3*time.Second, func() bool { return a.getLink(b) == nil && b.getPeerStatus(a).Path == idle })
			})
		})
	}
}

func TestUnlistedNameIsReportedAndForgotten(t *testing.T) {
	runFederation(t, 1, func(t *testing.T, f *testFederation) {
		a := f.servers[0]
		release := a.Require("unlisted")
		time.Sleep(5 * time.Second)
		if steps := a.Diagnose(t.Context(), "unlisted"); len(steps) != 1 || !strings.Contains(steps[0].Detail, "does not list") {
			t.Errorf("diagnosis is %v", steps)
		}
		if release(); a.dialCount.Load() != 0 || len(a.peers) != 0 {
			t.Errorf("%d dials and %d peers, expected none", a.dialCount.Load(), len(a.peers))
		}
	})
}

func TestSimultaneousDialsGiveOneLink(t *testing.T) {
	for offset := time.Duration(0); offset <= 4*roundTrip; offset += roundTrip / 2 {
		for index := range 2 {
			t.Run(fmt.Sprint(offset, index), func(t *testing.T) {
				runFederation(t, 2, func(t *testing.T, f *testFederation) {
					a, b := f.servers[index], f.servers[1-index]
					a.Require(b.name)
					time.Sleep(offset)
					b.Require(a.name)
					time.Sleep(5 * time.Second)
					expectUpCount(t, a, b, 1)
				})
			})
		}
	}
}

func TestRestartedPeerReplacesItsLinkAtOnce(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				f.connectPair()
				old, survivor := f.servers[index], f.servers[1-index]
				old.host.PowerOff()
				old.stop()
				old.host.PowerOn()
				f.servers[index] = f.startServer(old.name, f.directory)
				f.servers[index].Require(survivor.name)
				waitForPath(t, f.servers[index], survivor, direct, 4*roundTrip)
			})
		})
	}
}

func TestSilentCutIsNoticedAndHealed(t *testing.T) {
	for name, cut := range map[string]func(*testFederation){
		"both ways":    func(f *testFederation) { f.Cut("s00", "s01") },
		"from arbiter": func(f *testFederation) { f.CutOneWay("s00", "s01") },
		"to arbiter":   func(f *testFederation) { f.CutOneWay("s01", "s00") },
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				a, b := f.connectPair()
				restartSilence(a, b)
				cut(f)
				waitUntil(t, "down", limits.LinkTimeout+roundTrip, func() bool { return a.getLink(b) == nil && b.getLink(a) == nil })
				before := a.dialCount.Load()
				time.Sleep(90 * time.Second)
				if count := a.dialCount.Load() - before; count < 89 || count > 91 {
					t.Errorf("%d dials in 90 s, expected one a second", count)
				}
				f.HealAll()
				waitForPath(t, a, b, direct, time.Second+4*roundTrip)
				time.Sleep(handshakeTimeout)
				expectUpCount(t, a, b, 2)
			})
		})
	}
}

func TestSlowPathComesUpAndStaysUp(t *testing.T) {
	for _, slowRoundTrip := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
		t.Run(slowRoundTrip.String(), func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				a, b := f.servers[0], f.servers[1]
				f.SetConditions(a.name, b.name, memnet.Conditions{Latency: slowRoundTrip / 2})
				a.Require(b.name)
				b.Require(a.name)
				waitForPath(t, a, b, direct, slowRoundTrip*7/2)
				time.Sleep(time.Minute)
				expectUpCount(t, a, b, 1)
			})
		})
	}
}

func TestPausedServerRecovers(t *testing.T) {
	for pause, expectedUpCount := range map[time.Duration]int{1500 * time.Millisecond: 1, time.Minute: 2} {
		for index := range 2 {
			t.Run(fmt.Sprint(pause, index), func(t *testing.T) {
				runFederation(t, 3, func(t *testing.T, f *testFederation) {
					a, b := f.connectPair()
					f.servers[index].host.Pause()
					time.Sleep(pause)
					f.servers[index].host.Resume()
					time.Sleep(roundTrip)
					waitForPath(t, a, b, direct, 6*roundTrip)
					time.Sleep(handshakeTimeout)
					expectUpCount(t, a, b, expectedUpCount)
				})
			})
		}
	}
}

func TestHandlerErrorClosesAndRedials(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		f.servers[1].beforeMessage = func(Lane) error { return errors.New("bad event \xff\x1b") }
		a, b := f.connectPair()
		a.getLink(b).Send(LaneEvents, nil)
		waitUntil(t, "down", roundTrip, func() bool { return a.getLink(b) == nil })
		if cause := a.getPeerStatus(b).LastError; !strings.Contains(cause, "bad event") || strings.Contains(cause, "\x1b") {
			t.Errorf("last error is %q", cause)
		}
		waitForPath(t, a, b, direct, 4*roundTrip)
	})
}

func TestDiagnoseNamesTheFailingStep(t *testing.T) {
	replaceServer := func(f *testFederation, name string, initial *directory.Directory) {
		f.servers[1].stop()
		f.servers[1] = f.startServer(name, initial)
	}
	for name, test := range map[string]struct {
		prepare                      func(*testFederation)
		expectedStep, expectedDetail string
	}{
		"healthy": {func(*testFederation) {}, "", ""},
		"cut":     {func(f *testFederation) { f.Cut("s00", "s01") }, "TCP connection", "timeout"},
		"stopped": {func(f *testFederation) { f.servers[1].stop() }, "TCP connection", "connection refused"},
		"paused":  {func(f *testFederation) { f.servers[1].host.Pause() }, "TLS handshake", "timeout"},
		"revoked": {func(f *testFederation) {
			f.servers[0].installVersion(mustEdit(f.directory.RevokeServer(authority, "s01")))
		}, "directory entry", "revokes"},
		"missing key": {func(f *testFederation) {
			f.servers[0].installVersion(mustEdit(f.directory.RotateKey(authority, "s00", derivePublicKey("lost"))))
		}, "local signing key", "not among"},
		"wrong address": {func(f *testFederation) {
			f.servers[0].installVersion(mustEdit(f.directory.ChangeAddress(authority, "s01", "s02:1")))
		}, "authentication", `belongs to server "s02"`},
		"unlisted dialer": {func(f *testFederation) {
			replaceServer(f, "s01", mustEdit(directory.Create(authority, f.directory.ListServers()[1])))
		}, "authentication", `does not list \"s00\"`},
		"impostor": {func(f *testFederation) {
			servers := f.directory.ListServers()
			servers[1].CurrentKey = derivePublicKey("s01-next")
			replaceServer(f, "s01", mustEdit(directory.Create(deriveKey("other"), servers...)))
		}, "authentication", "key is not current"},
		"other authority": {func(f *testFederation) {
			other := mustEdit(directory.Create(deriveKey("other"), f.directory.ListServers()...))
			replaceServer(f, "s01", mustEdit(other.RevokeServer(deriveKey("other"), "s02")))
		}, "authentication", "bad directory signature"},
		"other protocol": {func(f *testFederation) {
			local, _ := f.servers[1].loadIdentity()
			config := local.config.Clone()
			config.NextProtos = []string{"rollcall-federation/1"}
			f.servers[1].identity.Store(&identity{publicKey: local.publicKey, config: config})
		}, "TLS handshake", "no application protocol"},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, 3, func(t *testing.T, f *testFederation) {
				test.prepare(f)
				var step, detail string
				for _, reported := range f.servers[0].Diagnose(t.Context(), "s01") {
					if !reported.HasPassed {
						step, detail = reported.Name, reported.Detail
					}
				}
				if step != test.expectedStep || !strings.Contains(detail, test.expectedDetail) {
					t.Errorf("step %q failed with %q, expected %q and %q", step, detail, test.expectedStep, test.expectedDetail)
				}
			})
		})
	}
}

func TestImpostorGetsNoLink(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				honest, servers := f.servers[1-index], f.directory.ListServers()
				servers[index].CurrentKey = derivePublicKey(servers[index].Name + "-next")
				f.servers[index].stop()
				impostor := f.startServer(servers[index].Name, mustEdit(directory.Create(deriveKey("other"), servers...)))
				f.servers[index] = impostor
				impostor.Require(honest.name)
				honest.Require(impostor.name)
				time.Sleep(5 * time.Second)
				if honest.getUpCount(impostor) != 0 || honest.getPeerStatus(impostor).Path != down {
					t.Error("a server without the listed key got a link")
				}
			})
		})
	}
}

func TestSilentConnectionsDoNotBlockPeers(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		f.SetConditions("unlisted", "s00", memnet.Conditions{})
		var sockets []net.Conn
		for range maxHandshakeCount + 1 {
			socket, err := f.GetHost("unlisted").Dial(t.Context(), "tcp", "s00:1")
			if err != nil {
				t.Fatal(err)
			}
			sockets = append(sockets, socket)
		}
		for index, expectsClose := range []bool{true, false} {
			_ = sockets[index].SetDeadline(time.Now().Add(time.Second))
			if _, err := sockets[index].Read(make([]byte, 1)); errors.Is(err, io.EOF) != expectsClose {
				t.Errorf("connection %d: read returned %v", index, err)
			}
		}
		if tls.Client(sockets[5], &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}).Handshake() == nil {
			t.Error("TLS 1.2 was accepted")
		}
		f.servers[1].Require("s00")
		waitForPath(t, f.servers[0], f.servers[1], direct, 4*roundTrip)
	})
}
