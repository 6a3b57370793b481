package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/tlsroots"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

type (
	roomClient  = rollcallv1connect.RoomServiceClient
	adminClient = rollcallv1connect.AdminServiceClient
)

// localTokenLifetime lets `join --as` reconnect for a whole day.
const localTokenLifetime = 24 * time.Hour

// configFlag names the configuration file of a server on this machine.
type configFlag struct {
	Config string `short:"c" default:"rollcall.toml" env:"ROLLCALL_CONFIG" placeholder:"FILE" help:"The server's configuration file (default: rollcall.toml)."`
}

// AfterApply lets a command's Run take the configuration and the secrets as parameters. Like the two other hooks in this
// file, it defers the work until Run is called, which follows applyPrecedence.
func (f *configFlag) AfterApply(parsed *kong.Context) error {
	return errors.Join(
		parsed.BindSingletonProvider(func() (config.Config, error) { return config.Load(f.Config) }),
		parsed.BindToProvider(func(loaded config.Config) (*config.Secrets, error) { return config.LoadSecrets(loaded.KeyFile) }),
	)
}

func (f configFlag) loadServerFiles() (config.Config, *config.Secrets, error) {
	loaded, err := config.Load(f.Config)
	if err != nil {
		return loaded, nil, err
	}
	secrets, err := config.LoadSecrets(loaded.KeyFile)
	return loaded, secrets, err
}

// serverFlags selects a server by URL, or else the local one by its configuration.
type serverFlags struct {
	configFlag
	Server string `env:"ROLLCALL_SERVER" placeholder:"URL" help:"The server's URL, or those of its nodes separated by commas. Without it, the address comes from --config."`
	CAFile string `env:"ROLLCALL_CA_FILE" placeholder:"FILE" help:"PEM certificates to trust in addition to the system's."`
}

// resolveEndpoint returns the options with which a client reaches the server and sends token.
func (f serverFlags) resolveEndpoint(token string, prefersLocalSocket bool) (options client.Options, err error) {
	if f.Server == "" {
		loaded, loadError := config.Load(f.Config)
		if loadError != nil {
			return options, suggestServerFlags(loadError)
		}
		options, err = resolveLocalEndpoint(loaded, prefersLocalSocket)
	} else {
		options, err = f.resolveRemoteEndpoint()
	}
	options.Token = client.NewStaticToken(strings.TrimSpace(token))
	return options, err
}

func (f serverFlags) resolveRemoteEndpoint() (options client.Options, err error) {
	var urls []string
	for text := range strings.SplitSeq(f.Server, ",") {
		text = strings.TrimRight(strings.TrimSpace(text), "/")
		if err := config.CheckSecureURL(text); err != nil {
			return options, fmt.Errorf("--server: %w", err)
		}
		urls = append(urls, text)
	}
	options.ServerURL, options.FallbackURLs = urls[0], urls[1:]
	options.TLSConfig, err = f.loadTLSConfig()
	return options, err
}

func suggestServerFlags(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w\nname a local server with --config, or a remote one with --server and its token", err)
	}
	return err
}

func (f serverFlags) loadTLSConfig() (*tls.Config, error) {
	loaded, err := tlsroots.LoadConfig(f.CAFile)
	if err != nil {
		return nil, fmt.Errorf("--ca-file: %w", err)
	}
	return loaded, nil
}

// userFlags selects a server and a user of it.
type userFlags struct {
	serverFlags
	Token string `env:"ROLLCALL_TOKEN" help:"The user's token."`
	As    string `placeholder:"USER" help:"Act as this user, with a token from the key file of --config. Overrides --token."`
}

func (f userFlags) resolveUserEndpoint(prefersLocalSocket bool) (client.Options, error) {
	if f.As == "" {
		if f.Token == "" {
			return client.Options{}, errors.New("name a user with --token, or with --as on the server's machine")
		}
		return f.resolveEndpoint(f.Token, prefersLocalSocket)
	}
	token, err := f.issueToken(f.As, event.Profile{}, localTokenLifetime)
	if err != nil {
		return client.Options{}, suggestServerFlags(err)
	}
	options, err := f.resolveEndpoint(token, prefersLocalSocket)
	if err == nil && f.Server != "" {
		err = f.restrictToOwnServer(&options)
	}
	return options, err
}

// AfterApply lets Run take a roomClient or *client.Services.
func (f *userFlags) AfterApply(parsed *kong.Context) error {
	return errors.Join(parsed.BindToProvider(f.newRoomClient), parsed.BindToProvider(func() (*client.Services, error) { return newServices(f.resolveUserEndpoint(true)) }))
}

func (f *userFlags) newRoomClient() (roomClient, error) {
	services, err := newServices(f.resolveUserEndpoint(true))
	if err != nil {
		return nil, err
	}
	return services.Rooms, nil
}

// issueToken accepts a user ID, or its part before the colon with or without the "@".
func (f configFlag) issueToken(user string, profile event.Profile, lifetime time.Duration) (string, error) {
	loaded, secrets, err := f.loadServerFiles()
	if err != nil {
		return "", err
	}
	localpart, serverName, _ := strings.Cut(strings.TrimPrefix(user, "@"), ":")
	serverName = cmp.Or(serverName, loaded.ServerName)
	if serverName != loaded.ServerName {
		return "", fmt.Errorf("user %q belongs to server %q, but %s configures server %q", user, serverName, f.Config, loaded.ServerName)
	}
	userID, err := selectAccount(loaded, secrets, "@"+localpart+":"+serverName)
	if err != nil {
		return "", err
	}
	return auth.IssueNamedToken(secrets, userID, profile, time.Now().Add(lifetime))
}

// selectAccount returns typedID or its escaped form, whichever first has rooms. If neither has, only OIDC makes it the escaped one.
func selectAccount(loaded config.Config, secrets *config.Secrets, typedID string) (string, error) {
	userIDs, err := event.ListLoginIDs(typedID)
	if err != nil {
		return "", err
	}
	// Saved keys reveal a provider that only the server's environment names.
	hasProvider := len(loaded.ListProviders()) > 0
	if len(userIDs) > 1 && (hasProvider || auth.HasSavedKeys(loaded.DataDirectory)) {
		for _, userID := range userIDs {
			rooms, err := fetchLocalRooms(loaded, secrets, userID)
			if len(rooms) > 0 {
				return userID, nil
			}
			if err != nil {
				return "", fmt.Errorf("%s is a local account or the OIDC account %s, and the server cannot be asked which has rooms: %w", typedID, userIDs[1], err)
			}
		}
	}
	if hasProvider {
		return userIDs[len(userIDs)-1], nil
	}
	return typedID, nil
}

func fetchLocalRooms(loaded config.Config, secrets *config.Secrets, userID string) ([]client.MyRoom, error) {
	token, tokenError := auth.IssueToken(secrets, userID, time.Now().Add(localTokenLifetime))
	options, err := resolveLocalEndpoint(loaded, true)
	options.Token = client.NewStaticToken(token)
	services, err := newServices(options, cmp.Or(tokenError, err))
	if err != nil {
		return nil, err
	}
	return fetchMyRooms(context.Background(), services)
}

// adminFlags selects a server and its admin token.
type adminFlags struct {
	serverFlags
	AdminToken string `env:"ROLLCALL_ADMIN_TOKEN" placeholder:"TOKEN" help:"The admin token. Without --server, it comes from the key file of --config."`
}

// AfterApply lets Run take an adminClient.
func (f *adminFlags) AfterApply(parsed *kong.Context) error {
	return parsed.BindToProvider(f.newAdminClient)
}

func (f *adminFlags) newAdminClient() (adminClient, error) {
	services, err := f.newAdminServices()
	if err != nil {
		return nil, err
	}
	return services.Admin, nil
}

func (f *adminFlags) newAdminServices() (*client.Services, error) {
	token := f.AdminToken
	if token == "" {
		// The key file's token never goes to a URL that may belong to another operator.
		if f.Server != "" {
			return nil, errors.New("--server needs --admin-token or ROLLCALL_ADMIN_TOKEN; `rollcall token --admin` prints it")
		}
		_, secrets, err := f.loadServerFiles()
		if err != nil {
			return nil, suggestServerFlags(err)
		}
		token = secrets.AdminToken
	}
	return newServices(f.resolveEndpoint(token, true))
}

func newServices(options client.Options, err error) (*client.Services, error) {
	if err != nil {
		return nil, err
	}
	return client.NewServices(preferReadyNode(options))
}
