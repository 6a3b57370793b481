package gateway

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	getRoomPath = rollcallv1connect.RoomServiceGetRoomProcedure
	publishPath = rollcallv1connect.AdminServicePublishDirectoryProcedure
)

// checkResponse sends a POST of JSON, or a GET if body is empty, and returns the response's header.
func (h *harness) checkResponse(path, token, body string, expectedStatus int, expectedText string) http.Header {
	h.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequest(method, "http://a.example"+path, strings.NewReader(body))
	checkNoError(h, err)
	request.Header = http.Header{"Authorization": {"bearer " + token}, "Content-Type": {"application/json"}, "Origin": {"https://app.example"}}
	response, err := h.client.Do(request)
	checkNoError(h, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	checkNoError(h, err)
	if response.StatusCode != expectedStatus || !strings.Contains(string(text), expectedText) {
		h.Errorf("%s: status %d and %.300q, expected %d and %q", path, response.StatusCode, text, expectedStatus, expectedText)
	}
	return response.Header
}

func withToken(ctx context.Context, token string) context.Context {
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+token)
	return ctx
}

func TestEachPathNeedsItsOwnCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t, func(o *Options) {
			o.CheckReady = func() error { return errors.New("recovering") }
			o.Pages = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "page") })
		})
		user, admin := h.issueToken("alice", time.Hour), h.secrets.AdminToken
		h.checkResponse(getRoomPath, user, "{}", 200, "@alice:a.example")
		h.checkResponse(getRoomPath, user, "{", 400, "invalid_argument")
		h.checkResponse(getRoomPath, "", "{}", 401, "the token is missing")
		h.checkResponse(getRoomPath, admin, "{}", 401, "unauthenticated")
		h.checkResponse(getRoomPath, h.issueToken("alice", -time.Hour), "{}", 401, "ERROR_CODE_TOKEN_EXPIRED")
		h.checkResponse(publishPath, admin, "{}", 200, "{}")
		h.checkResponse(publishPath, user, "{}", 401, "admin token")
		h.checkResponse("/metrics", admin, "", 200, "rollcall_gateway_connections 0")
		h.checkResponse("/metrics", user, "", 401, "admin token")
		h.checkResponse("/healthz", "", "", 200, "ok")
		h.checkResponse("/readyz", "", "", 503, "recovering")
		h.checkResponse("/v1/device", "", "", 400, binarySubprotocol)
		h.checkResponse("/call", "", "", 200, "page")
	})
}

func TestRequestSizeLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		for _, c := range []struct {
			path, token string
			limit       int
		}{{getRoomPath, h.issueToken("alice", time.Hour), maxRoomRequestSize}, {publishPath, h.secrets.AdminToken, maxAdminRequestSize}} {
			body := "{}" + strings.Repeat(" ", c.limit-2)
			h.checkResponse(c.path, c.token, body, 200, "")
			h.checkResponse(c.path, c.token, body+" ", 429, "larger than")
			h.checkResponse(c.path, c.token, body+" ", 429, "ERROR_CODE_TOO_LARGE")
			h.checkResponse(c.path, c.token, `{"unknown": 1}`, 400, "ERROR_CODE_INVALID_ARGUMENT")
		}
	})
}

func TestDecompressionStopsAtTheRequestSizeLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		// Connect reports the size of a body that it has decompressed to its end.
		for size, expected := range map[int]string{maxRoomRequestSize: "{", maxRoomRequestSize + 1: "decompression stopped", 16 << 20: "decompression stopped"} {
			var body bytes.Buffer
			compressor := gzip.NewWriter(&body)
			_, err := compressor.Write([]byte("{}" + strings.Repeat(" ", size-2)))
			checkNoError(t, errors.Join(err, compressor.Close()))
			request, err := http.NewRequest(http.MethodPost, "http://a.example"+getRoomPath, &body)
			checkNoError(t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + h.issueToken("alice", time.Hour)}, "Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}}
			response, err := h.client.Do(request)
			checkNoError(t, err)
			text, err := io.ReadAll(response.Body)
			checkNoError(t, errors.Join(err, response.Body.Close()))
			if isAccepted := response.StatusCode == http.StatusOK; isAccepted != (size == maxRoomRequestSize) || !strings.Contains(string(text), expected) {
				t.Errorf("%d bytes: status %d and %.300q, expected %q", size, response.StatusCode, text, expected)
			}
		}
	})
}

func TestRequestRateIsPerAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t, func(o *Options) { o.Config.Limits.RequestsPerSecond, o.Config.Limits.RequestBurst = 1, 3 })
		alice := h.issueToken("alice", time.Hour)
		for range 3 {
			h.checkResponse(getRoomPath, alice, "{}", 200, "")
		}
		header := h.checkResponse(getRoomPath, alice, "{}", 429, "ERROR_CODE_RATE_LIMITED")
		if header.Get("Retry-After") != "1" || header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("header = %v", header)
		}
		h.checkResponse(getRoomPath, h.issueToken("bob", time.Hour), "{}", 200, "")
		time.Sleep(time.Second)
		h.checkResponse(getRoomPath, alice, "{}", 200, "")
	})
}

func TestPreflightNeedsNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		request, err := http.NewRequest(http.MethodOptions, "http://a.example"+getRoomPath, nil)
		checkNoError(t, err)
		const names = "authorization,connect-protocol-version,content-type,rollcall-write-epoch"
		request.Header = http.Header{"Origin": {"https://app.example"}, "Access-Control-Request-Method": {"POST"}, "Access-Control-Request-Headers": {names}}
		response, err := startHarness(t).client.Do(request)
		checkNoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusNoContent || response.Header.Get("Access-Control-Allow-Headers") != names {
			t.Errorf("status %d, header %v", response.StatusCode, response.Header)
		}
	})
}

func TestEveryErrorCodeTravelsAsDetail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		rooms := rollcallv1connect.NewRoomServiceClient(h.client, "http://a.example")
		for code := int64(1); code < int64(len(pb.ErrorCode_name)); code++ {
			_, err := rooms.SetPowerLevel(withToken(t.Context(), h.issueToken("alice", time.Hour)), &pb.SetPowerLevelRequest{Level: code})
			converted, _ := errors.AsType[*connect.Error](err)
			if connect.CodeOf(err) == connect.CodeUnknown || len(converted.Details()) != 1 {
				t.Fatalf("%v: %v", pb.ErrorCode(code), err)
			}
			detail, err := converted.Details()[0].Value()
			checkNoError(t, err)
			if refusal := detail.(*pb.Error); refusal.GetCode() != pb.ErrorCode(code) || refusal.GetRetryAfterMs() != 1000 {
				t.Errorf("%v: detail = %v", pb.ErrorCode(code), refusal)
			}
		}
	})
}

func TestAdminStreamOutlivesTimeoutsAndEndsOnShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		stream, err := rollcallv1connect.NewAdminServiceClient(h.client, "http://a.example").WatchRosters(withToken(t.Context(), h.secrets.AdminToken), &pb.WatchRostersRequest{})
		checkNoError(t, err)
		defer stream.Close()
		for index := range 10 {
			if !stream.Receive() {
				t.Fatalf("response %d: %v", index, stream.Err())
			}
		}
		go h.stop()
		if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeUnavailable {
			t.Errorf("after shutdown: %v, expected unavailable", stream.Err())
		}
		time.Sleep(2 * closeTimeout)
	})
}

// writeCertificate writes a self-signed ECDSA certificate for dnsName to the files of settings.
func writeCertificate(t testing.TB, settings config.Devices, dnsName string) *x509.CertPool {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	checkNoError(t, err)
	template := &x509.Certificate{DNSNames: []string{dnsName}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	checkNoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	checkNoError(t, err)
	chain := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	checkNoError(t, os.WriteFile(settings.CertificateFile, chain, 0o600))
	checkNoError(t, os.WriteFile(settings.PrivateKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(chain)
	return roots
}

func newTLSSettings(directory string) config.Devices {
	return config.Devices{CertificateFile: filepath.Join(directory, "chain.pem"), PrivateKeyFile: filepath.Join(directory, "key.pem")}
}

func TestCertificateReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings := newTLSSettings(t.TempDir())
		if _, err := New(Options{Config: config.Config{Devices: settings}}); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("New without the files: %v", err)
		}
		oldRoots := writeCertificate(t, settings, "old.example")
		h := startHarness(t, func(o *Options) { o.Config.Devices = settings })
		checkHandshake := func(roots *x509.CertPool, name string) {
			t.Helper()
			time.Sleep(config.ReloadInterval + time.Millisecond)
			conn, err := h.listener.dial(t.Context(), "", "")
			checkNoError(t, err)
			defer conn.Close()
			checkNoError(t, tls.Client(conn, &tls.Config{RootCAs: roots, ServerName: name}).Handshake())
		}
		checkHandshake(oldRoots, "old.example")
		checkNoError(t, os.WriteFile(settings.PrivateKeyFile, []byte("half written"), 0o600))
		checkHandshake(oldRoots, "old.example")
		checkHandshake(writeCertificate(t, settings, "new.example"), "new.example")
	})
}
