// Package livekitflags has the command line of `rollcall livekit`, which rollcall checks and rollcall-livekit executes.
package livekitflags

import (
	"log/slog"
	"net/url"
)

// Flags has the tags of kong.
type Flags struct {
	Server        string     `required:"" env:"ROLLCALL_SERVER" placeholder:"URL" help:"The Rollcall server's URL, or those of its nodes separated by commas."`
	CAFile        string     `env:"ROLLCALL_CA_FILE" placeholder:"FILE" help:"PEM certificates to trust for that server, in addition to the system's."`
	LiveKitURL    *url.URL   `name:"livekit-url" env:"LIVEKIT_URL" default:"http://127.0.0.1:7880" help:"LiveKit's API and signalling port, which need not be public."`
	Listen        string     `default:"127.0.0.1:7890" help:"The address for plain HTTP, behind a proxy that ends TLS."`
	URL           string     `placeholder:"URL" help:"The gateway's public URL, which rooms have as sfu_url (default: that of --listen)."`
	MetricsListen string     `placeholder:"ADDRESS" help:"Serve /metrics at this address, without authentication."`
	LogLevel      slog.Level `default:"info" help:"debug also logs each refusal."`
}

// Help names the settings that are no flags.
func (Flags) Help() string {
	return `The secrets are in the environment: ROLLCALL_ROSTER_TOKEN is the output of "rollcall token --roster", and LIVEKIT_API_KEY and LIVEKIT_API_SECRET are LiveKit's only key.`
}
