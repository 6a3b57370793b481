package cli

import (
	"context"
	"crypto/tls"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/media"
)

type mediaCommand struct {
	Listen          string `default:"127.0.0.1:8450" help:"The host:port to listen on."`
	CertificateFile string `placeholder:"FILE" and:"certificate" help:"A PEM certificate chain. A page served over HTTPS needs it."`
	PrivateKeyFile  string `placeholder:"FILE" and:"certificate" help:"The certificate's private key."`
}

func (c *mediaCommand) Run(ctx context.Context, console *Console) error {
	var certificate *tls.Certificate
	if c.CertificateFile != "" {
		loaded, err := gateway.LoadCertificate(config.Devices{CertificateFile: c.CertificateFile, PrivateKeyFile: c.PrivateKeyFile})
		if err != nil {
			return err
		}
		certificate = loaded
	}
	listener, mediaURL, err := media.Listen(c.Listen, certificate)
	if err != nil {
		return err
	}
	console.printLine("Forwarding frames at %s", mediaURL)
	forwarder := media.NewForwarder(media.DefaultMaxConnectionCount)
	err = forwarder.Serve(ctx, listener)
	console.printNotice("Dropped %d frames for slow receivers.", forwarder.GetDropCount())
	return err
}
