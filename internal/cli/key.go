package cli

import (
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/terminal"
)

type keyCommand struct {
	Show   keyShowCommand   `cmd:"" help:"Print the newest public key in the key file."`
	Rotate keyRotateCommand `cmd:"" help:"Add a signing key, which the server uses once the directory names it."`
}

type keyShowCommand struct{ configFlag }

func (c *keyShowCommand) Run(console *Console) error {
	_, secrets, err := c.loadServerFiles()
	if err == nil {
		console.printLine("%s", directory.FormatPublicKey(secrets.GetPublicKey()))
	}
	return err
}

type keyRotateCommand struct{ configFlag }

func (c *keyRotateCommand) Run(console *Console) error {
	loaded, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	publicKey, err := config.AddSigningKey(loaded.KeyFile)
	if err != nil {
		return err
	}
	console.printLine("Added a signing key to %s. Update your copy of that file; no restart is needed.", loaded.KeyFile)
	console.printLine("Ask the federation's authority to run this, and to publish the result:")
	console.printLine("  %s", terminal.FormatCommand("rollcall", "directory", "rotate-key", loaded.ServerName, directory.FormatPublicKey(publicKey)))
	return nil
}
