package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestInterruptedResponseIsUnavailable(t *testing.T) {
	const streamType, emptyEnvelope = "application/connect+proto", "\x00\x00\x00\x00\x00"
	for name, test := range map[string]struct {
		status            int
		contentType, body string
		endsCleanly       bool
	}{
		"before the headers":       {},
		"in a message":             {http.StatusOK, "application/proto", "\x0a", false},
		"in an error":              {http.StatusNotFound, "application/json", `{"code":`, false},
		"between envelopes":        {http.StatusOK, streamType, emptyEnvelope, false},
		"in a prefix":              {http.StatusOK, streamType, emptyEnvelope + "\x00\x00", false},
		"in a payload":             {http.StatusOK, streamType, "\x00\x00\x00\x00\x09\x0a", false},
		"cleanly after a message":  {http.StatusOK, streamType, emptyEnvelope, true},
		"cleanly in the last part": {http.StatusOK, streamType, "\x02\x00\x00\x00\x02{", true},
	} {
		for _, version := range []int{1, 2} {
			t.Run(fmt.Sprintf("HTTP %d %s", version, name), func(t *testing.T) {
				server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					if test.status != 0 {
						writer.Header().Set("Content-Type", test.contentType)
						writer.WriteHeader(test.status)
						_, _ = io.WriteString(writer, test.body)
						_ = http.NewResponseController(writer).Flush()
					}
					if !test.endsCleanly {
						panic(http.ErrAbortHandler)
					}
				}))
				server.EnableHTTP2 = version == 2
				server.StartTLS()
				defer server.Close()
				roots := x509.NewCertPool()
				roots.AddCert(server.Certificate())
				services, err := NewServices(Options{
					ServerURL: server.URL, TLSConfig: &tls.Config{RootCAs: roots}, Token: func(context.Context) (string, error) { return "token", nil },
				})
				if err != nil {
					t.Fatal(err)
				}
				defer services.Close()
				if test.contentType == streamType {
					err = discardBackup(t.Context(), services)
				} else {
					_, err = services.Rooms.GetRoster(t.Context(), &pb.GetRosterRequest{})
				}
				if connect.CodeOf(err) != connect.CodeUnavailable {
					t.Errorf("got %v, expected UNAVAILABLE", err)
				}
			})
		}
	}
}

func discardBackup(ctx context.Context, services *Services) error {
	stream, err := services.Admin.CreateBackup(ctx, &pb.CreateBackupRequest{})
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		_ = stream.Msg()
	}
	return stream.Err()
}
