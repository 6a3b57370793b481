package auth

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Only the issuer and the claim together identify a user (OpenID Connect Core, section 5.7), but a user ID has only the
// claim. So the server lists the providers that own the accounts of each namespace, oldest first, and accepts no token of
// a provider before it has checked that list. journal/decisions/interfaces/account-owners.md has the design.

const (
	// unknownIssuer owns the accounts of a restored database that does not state their provider.
	unknownIssuer = "unknown"
	// ownerCheckTimeout is how long a token waits for CheckAccountOwners.
	ownerCheckTimeout = 2 * time.Second
)

// formatOwner returns the value of oidc.same_users_as that names owner.
func formatOwner(owner *pb.AccountOwner) string {
	if owner.UserClaim == "sub" || owner.UserClaim == "" {
		return owner.Issuer
	}
	return owner.Issuer + "#" + owner.UserClaim
}

// addOwner returns owners with the provider of settings, or an error if that provider's users could get the accounts
// of other people. A statement names the newest owner, so one that stays in the file permits no later change.
func addOwner(owners []*pb.AccountOwner, settings config.OIDC) (_ []*pb.AccountOwner, isListed bool, _ error) {
	own := &pb.AccountOwner{Namespace: settings.Namespace, Issuer: settings.Issuer, UserClaim: settings.UserClaim}
	var previous *pb.AccountOwner
	for _, owner := range owners {
		if proto.Equal(owner, own) {
			return owners, true, nil
		}
		if owner.Namespace == own.Namespace {
			previous = owner
		}
	}
	if previous == nil || settings.SameUsersAs == formatOwner(previous) {
		return append(slices.Clip(owners), own), false, nil
	}
	cause := fmt.Sprintf("this server's accounts belong to %q", formatOwner(previous))
	if previous.Issuer == unknownIssuer {
		cause = "the restored database does not state the provider of its accounts"
	}
	return nil, false, fmt.Errorf("%[1]s.issuer and %[1]s.user_claim are %[2]q and %[3]q, but %[4]s.\n"+
		"If each value of the claim still means the same person, add same_users_as = '%[5]s' under [%[1]s].\n"+
		"Otherwise set an unused namespace under [%[1]s], which gives these users new accounts", settings.GetTable(), own.Issuer, own.UserClaim, cause, formatOwner(previous))
}

// addOwners is addOwner for each of providers.
func addOwners(owners []*pb.AccountOwner, providers []config.OIDC) (_ []*pb.AccountOwner, areListed bool, err error) {
	areListed = true
	for _, settings := range providers {
		var isListed bool
		if owners, isListed, err = addOwner(owners, settings); err != nil {
			return nil, false, err
		}
		areListed = areListed && isListed
	}
	return owners, areListed, nil
}

// CheckSavedOwners is CheckAccountOwners for a database that cannot be opened, by the copy in dataDirectory.
func CheckSavedOwners(dataDirectory string, providers []config.OIDC) error {
	if len(providers) == 0 {
		return nil
	}
	saved, _ := readKeys(getKeyFile(dataDirectory), providers[0]) // The server logs the error, and checks its own log.
	if len(saved.Owners) > 0 && saved.Owners[0].Issuer == unknownIssuer {
		return nil // The mirrors may state the provider.
	}
	_, _, err := addOwners(saved.Owners, providers)
	return err
}

// HasProviders reports whether an OIDC provider is configured.
func (a *Authenticator) HasProviders() bool { return len(a.providers) > 0 }

// MarkOwnerUnknown durably records that the accounts may be those of any provider, unless the data directory names one.
// It must not run concurrently with CheckAccountOwners.
func (a *Authenticator) MarkOwnerUnknown() error {
	if len(a.savedOwners) > 0 || a.owners.Load() != nil {
		return nil
	}
	owners := []*pb.AccountOwner{{Issuer: unknownIssuer}}
	err := writeKeys(a.keyFile, savedKeys{Owners: owners})
	if err == nil {
		a.savedOwners = owners
	}
	return err
}

// CheckAccountOwners lets the providers' tokens pass, or returns why the server must stop. logged has the owners in the
// server's log. Unless isComplete is set, an unlisted provider is neither accepted nor refused. The answer is final once
// isLogged is set. It must not be called without an OIDC provider.
func (a *Authenticator) CheckAccountOwners(logged []*pb.AccountOwner, isComplete bool) (isLogged bool, _ error) {
	known := logged
	if len(logged) == 0 {
		known = a.savedOwners
	}
	var providers []config.OIDC
	for _, p := range a.providers {
		providers = append(providers, p.settings)
	}
	owners, isListed, err := addOwners(known, providers)
	if !isListed && !isComplete {
		return false, nil
	}
	if err == nil && a.owners.Swap(&owners) == nil {
		close(a.ownersChecked)
		a.requestSave()
	}
	return isListed && len(logged) > 0, err
}

// GetAccountOwners returns the list that CheckAccountOwners has accepted, which includes the configured providers, or nil.
func (a *Authenticator) GetAccountOwners() []*pb.AccountOwner {
	if a.owners.Load() == nil {
		return nil
	}
	return *a.owners.Load()
}

func (a *Authenticator) waitForOwnerCheck(ctx context.Context) error {
	if a.owners.Load() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ownerCheckTimeout)
	defer cancel()
	select {
	case <-a.ownersChecked:
		return nil
	case <-ctx.Done():
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, minFetchInterval, "the server is not ready: it has not recovered the list of its OIDC providers")
	}
}
