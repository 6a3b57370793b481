// Command rollcall-livekit is `rollcall livekit`. It is a module of its own, so that Rollcall's server and SDK do not depend on LiveKit.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/livekitflags"
	"github.com/rollcall/rollcall/internal/platform/logqueue"
	"github.com/rollcall/rollcall/internal/platform/tlsroots"
	"github.com/rollcall/rollcall/livekit/internal/gateway"
)

// version is set by the linker.
var version = "unknown"

func main() {
	var parsed struct {
		livekitflags.Flags
		Version kong.VersionFlag `help:"Print the version."`
	}
	parser := kong.Must(&parsed, kong.Name("rollcall livekit"), kong.Description(parsed.Help()), kong.Vars{"version": "rollcall-livekit " + version})
	if _, err := parser.Parse(os.Args[1:]); err != nil {
		fmt.Fprintf(os.Stderr, "rollcall livekit: %v; add --help for usage\n", err)
		os.Exit(2)
	}
	if err := runGateway(parsed.Flags); err != nil {
		fmt.Fprintf(os.Stderr, "rollcall livekit: %v\n", err)
		os.Exit(1)
	}
}

// loadOptions returns the options that need no listener.
func loadOptions(parsed livekitflags.Flags) (options gateway.Options, err error) {
	readSecret := func(name string) string {
		value := strings.TrimSpace(os.Getenv(name))
		if value == "" {
			err = errors.Join(err, fmt.Errorf("the environment variable %s is not set", name))
		}
		return value
	}
	rosterToken := readSecret("ROLLCALL_ROSTER_TOKEN")
	if options.APIKey, options.APISecret = readSecret("LIVEKIT_API_KEY"), readSecret("LIVEKIT_API_SECRET"); err != nil {
		return options, err
	}
	options.LiveKitURL = parsed.LiveKitURL
	options.LiveKitURL.Scheme = strings.Replace(parsed.LiveKitURL.Scheme, "ws", "http", 1)
	if scheme := options.LiveKitURL.Scheme; scheme != "http" && scheme != "https" || options.LiveKitURL.Host == "" {
		return options, errors.New("--livekit-url: expected a URL such as http://127.0.0.1:7880")
	}
	serverURLs := strings.Split(strings.ReplaceAll(parsed.Server, " ", ""), ",")
	tlsConfig, err := tlsroots.LoadConfig(parsed.CAFile)
	if err != nil {
		return options, fmt.Errorf("--ca-file: %w", err)
	}
	services, err := client.NewServices(client.Options{
		ServerURL: serverURLs[0], FallbackURLs: serverURLs[1:], Token: client.NewStaticToken(rosterToken), TLSConfig: tlsConfig,
	})
	if err != nil {
		return options, fmt.Errorf("--server: %w", err)
	}
	options.Admin = services.Admin
	return options, nil
}

func runGateway(parsed livekitflags.Flags) error {
	options, err := loadOptions(parsed)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", parsed.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	// No eviction may depend on the reader of the log.
	signal.Ignore(syscall.SIGPIPE)
	log := logqueue.New(os.Stderr)
	defer log.Close()
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	options.Logger, options.Registerer = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: parsed.LogLevel})), registry
	if options.PublicURL = cmp.Or(parsed.URL, "http://"+listener.Addr().String()); !strings.HasPrefix(options.PublicURL, "http") {
		return errors.New("--url: expected an https URL")
	}
	running, err := gateway.New(options)
	if err != nil {
		return fmt.Errorf("--url: %w", err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	tasks, ctx := errgroup.WithContext(ctx)
	fmt.Println("listening at", options.PublicURL)
	if parsed.MetricsListen != "" {
		metricsListener, err := net.Listen("tcp", parsed.MetricsListen)
		if err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
		fmt.Printf("metrics at http://%s/metrics\n", metricsListener.Addr())
		tasks.Go(func() error {
			return serveHTTP(ctx, metricsListener, promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), options.Logger)
		})
	}
	tasks.Go(func() error { return serveHTTP(ctx, listener, running.NewHandler(), options.Logger) })
	running.Run(ctx)
	return tasks.Wait()
}

func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 256 << 10,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
