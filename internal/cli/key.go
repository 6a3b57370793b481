package cli

import (
	"context"
	"crypto/ed25519"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/terminal"
)

type keyCommand struct {
	Create keyCreateCommand `cmd:"" help:"Create new secrets in place of a lost key file. The database and its backups are then unusable."`
	Show   keyShowCommand   `cmd:"" help:"Print the newest public key in the key file."`
	Rotate keyRotateCommand `cmd:"" help:"Add a signing key, which the server uses once the directory names it."`
}

type keyShowCommand struct{ configFlag }

func (c *keyShowCommand) Run(console *Console, secrets *config.Secrets) error {
	console.printLine("%s", directory.FormatPublicKey(secrets.GetPublicKey()))
	return nil
}

type keyRotateCommand struct{ configFlag }

func (c *keyRotateCommand) Run(ctx context.Context, console *Console, loaded config.Config) error {
	unlock, err := atomicfile.LockForEdit(ctx, loaded.KeyFile)
	if err != nil {
		return err
	}
	defer unlock()
	publicKey, err := config.AddSigningKey(loaded.KeyFile)
	if err != nil {
		return err
	}
	console.printLine("Added a signing key to %s. Update your copy of that file; no restart is needed.", loaded.KeyFile)
	printRotationRequest(console, loaded.ServerName, publicKey)
	return nil
}

type keyCreateCommand struct{ configFlag }

func (c *keyCreateCommand) Run(console *Console, loaded config.Config) error {
	secrets := config.GenerateSecrets()
	if err := config.CreateKeyFile(loaded.KeyFile, secrets); err != nil {
		return err
	}
	console.printLine("Created %s. Keep a copy on another machine.", loaded.KeyFile)
	printRotationRequest(console, loaded.ServerName, secrets.GetPublicKey())
	return nil
}

func printRotationRequest(console *Console, serverName string, publicKey ed25519.PublicKey) {
	console.printLine("Ask the federation's authority to run this, and to publish the result:")
	console.printLine("  %s", terminal.FormatCommand("rollcall", "directory", "rotate-key", serverName, directory.FormatPublicKey(publicKey)))
}
