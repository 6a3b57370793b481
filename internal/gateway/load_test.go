//go:build unix

package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	loadDeviceCount = flag.Int("devices", 1000, "WebSockets that BenchmarkLoad opens")
	loadServerCores = flag.Int("server-cores", 4, "GOMAXPROCS of the server process of BenchmarkLoad")
)

// loadDirectoryVariable makes the test binary the server process of BenchmarkLoad.
const loadDirectoryVariable = "GATEWAY_LOAD_DIRECTORY"

func TestMain(m *testing.M) {
	if directory := os.Getenv(loadDirectoryVariable); directory != "" {
		fmt.Fprintln(os.Stderr, serveLoad(directory))
		os.Exit(1)
	}
	m.Run()
}

// usage is the server process's resource use. CPU excludes the collections that measure LiveSize.
type usage struct {
	CPU                    time.Duration
	LiveSize, PeakResident int64
}

func serveLoad(directory string) error {
	secrets, err := config.LoadSecrets(directory + "/secrets")
	if err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	options := newTestOptions(secrets, clock.System{})
	options.Config.Devices = newTLSSettings(directory)
	readUsage := func() usage {
		var r syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &r)
		return usage{CPU: time.Duration(r.Utime.Nano() + r.Stime.Nano()), PeakResident: r.Maxrss << 10}
	}
	var overhead time.Duration
	options.Pages = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		result := readUsage()
		runtime.GC()
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		result.LiveSize = int64(memory.HeapAlloc + memory.StackInuse)
		result.CPU, overhead = result.CPU-overhead, overhead+readUsage().CPU-result.CPU
		_ = json.NewEncoder(writer).Encode(result)
	})
	g, err := New(options)
	if err != nil {
		return err
	}
	return g.Serve(context.Background(), listener)
}

// BenchmarkLoad connects all devices at once over TLS on loopback, and then sends keep-alives at
// their real rate. The server is a separate process, so the figures are its alone.
func BenchmarkLoad(b *testing.B) {
	for _, curve := range []tls.CurveID{tls.X25519MLKEM768, tls.X25519} {
		b.Run(curve.String(), func(b *testing.B) {
			for b.Loop() {
				runLoad(b, curve)
			}
		})
	}
}

func startLoadServer(b *testing.B, secrets *config.Secrets) (url string, roots *x509.CertPool, stop func()) {
	directory := b.TempDir()
	checkNoError(b, config.CreateKeyFile(directory+"/secrets", secrets))
	roots = writeCertificate(b, newTLSSettings(directory), "a.example")
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	checkNoError(b, err)
	defer listener.Close()
	file, err := listener.File()
	checkNoError(b, err)
	defer file.Close()
	server := exec.CommandContext(b.Context(), os.Args[0])
	server.Env = append(os.Environ(), loadDirectoryVariable+"="+directory, "GOMAXPROCS="+strconv.Itoa(*loadServerCores))
	server.ExtraFiles, server.Stderr = []*os.File{file}, os.Stderr
	checkNoError(b, server.Start())
	return "https://" + listener.Addr().String(), roots, func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	}
}

func runLoad(b *testing.B, curve tls.CurveID) {
	secrets, ctx, count := config.GenerateSecrets(), b.Context(), *loadDeviceCount
	url, roots, stop := startLoadServer(b, secrets)
	defer stop()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{
		RootCAs: roots, ServerName: "a.example", CurvePreferences: []tls.CurveID{curve},
	}}}
	fetchUsage := func() (result usage) {
		response, err := client.Get(url + "/usage")
		checkNoError(b, err)
		defer response.Body.Close()
		checkNoError(b, json.NewDecoder(response.Body).Decode(&result))
		return result
	}
	exchange := func(conn *websocket.Conn, message *pb.ClientMessage) error {
		encoded, _ := proto.Marshal(&pb.ClientFrame{Stamp: &pb.Stamp{SentAtUs: time.Now().UnixMicro()}, Messages: []*pb.ClientMessage{message}})
		if err := conn.Write(ctx, websocket.MessageBinary, encoded); err != nil {
			return err
		}
		_, encoded, err := conn.Read(ctx)
		var frame pb.ServerFrame
		if err == nil && (proto.Unmarshal(encoded, &frame) != nil || len(frame.Messages) != 1 || frame.Messages[0].GetError() != nil) {
			err = fmt.Errorf("unexpected answer %v", &frame)
		}
		return err
	}
	runDevices := func(step func(index int) error) {
		var group errgroup.Group
		for index := range count {
			group.Go(func() error { return step(index) })
		}
		checkNoError(b, group.Wait())
	}

	conns, tokens := make([]*websocket.Conn, count), make([]string, count)
	runDevices(func(index int) (err error) {
		tokens[index], err = auth.IssueToken(secrets, fmt.Sprintf("@user%d:a.example", index), time.Now().Add(time.Hour))
		return err
	})
	initial, start := fetchUsage(), time.Now()
	runDevices(func(index int) (err error) {
		options := &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{binarySubprotocol}}
		if conns[index], _, err = websocket.Dial(ctx, url+"/v1/device", options); err != nil { //nolint:bodyclose // Dial closes it.
			return err
		}
		return exchange(conns[index], newHello(tokens[index], strconv.Itoa(index)))
	})
	defer runDevices(func(index int) error { return conns[index].CloseNow() })
	connectDuration, connected := time.Since(start), fetchUsage()

	const roundCount = 2
	runDevices(func(index int) (err error) {
		offset := limits.KeepAliveInterval * time.Duration(index) / time.Duration(count)
		for round := 0; round < roundCount && err == nil; round++ {
			time.Sleep(offset)
			err, offset = exchange(conns[index], newKeepAlive()), limits.KeepAliveInterval
		}
		return err
	})
	final := fetchUsage()

	b.ReportMetric(connectDuration.Seconds(), "s/connect-all")
	b.ReportMetric(float64((connected.CPU-initial.CPU).Microseconds())/float64(count), "CPU-µs/connect")
	b.ReportMetric(float64((final.CPU-connected.CPU).Microseconds())/float64(count*roundCount), "CPU-µs/keep-alive")
	b.ReportMetric(float64(final.LiveSize-initial.LiveSize)/float64(count), "live-B/connection")
	b.ReportMetric(float64(final.PeakResident>>20), "peak-RSS-MiB")
}
