package config

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
)

var namespacePattern = regexp.MustCompile(`^[a-z0-9-]{0,32}$`)

// OIDC configures one identity provider. An empty Issuer disables that of [oidc].
type OIDC struct {
	Issuer    string `toml:"issuer" comment:"The issuer URL, exactly as in the 'iss' claim of its tokens."`
	Audience  string `toml:"audience" comment:"The value that the 'aud' claim must contain, usually the client ID."`
	UserClaim string `toml:"user_claim" comment:"The claim that becomes the user ID. It must be unique, and users must not be able to edit it."`
	// These are omitted when empty, so that the previous release reads a new file.
	NameClaim   string `toml:"name_claim,omitempty" comment:"The claim that becomes the trusted name. The default is 'name'."`
	KindClaim   string `toml:"kind_claim,omitempty" comment:"A claim with person, recorder or captioner. Without it, each user is a person."`
	Namespace   string `toml:"namespace,omitempty" comment:"Gives this provider's users accounts of their own: @namespace=/claim:server_name."`
	SameUsersAs string `toml:"same_users_as,omitempty" comment:"The previous issuer, if its users are the same people and keep their accounts."`
	// Table is the provider's table in the file, or empty for [oidc].
	Table string `toml:"-"`
}

// GetTable returns the name of the provider's table in the file.
func (o OIDC) GetTable() string { return cmp.Or(o.Table, "oidc") }

// ListProviders returns the enabled providers, that of [oidc] first. In a valid Config no two share an issuer or a namespace.
func (c Config) ListProviders() (providers []OIDC) {
	if c.OIDC.Issuer != "" || c.OIDC.Audience != "" {
		providers = append(providers, c.OIDC)
	}
	for _, namespace := range slices.Sorted(maps.Keys(c.OIDCNamespaces)) {
		listed := *c.OIDCNamespaces[namespace]
		listed.Table, listed.Namespace, listed.UserClaim = "oidc_namespaces."+namespace, namespace, cmp.Or(listed.UserClaim, "sub")
		providers = append(providers, listed)
	}
	return providers
}

func (c Config) findProviderProblems() (problems []problem) {
	providers := c.ListProviders()
	for index, provider := range providers {
		table := provider.GetTable()
		add := func(key string, cause error) { problems = append(problems, problem{table + key, cause}) }
		add(".issuer", CheckSecureURL(provider.Issuer))
		add(".audience", checkPresent(provider.Audience))
		add(".user_claim", checkPresent(provider.UserClaim))
		namespaceKey := ".namespace"
		if provider.Table != "" {
			if namespaceKey = ""; c.OIDCNamespaces[provider.Namespace].Namespace != "" {
				add(".namespace", fmt.Errorf("remove this key: the table's name %q is the namespace", provider.Namespace))
			}
		}
		if !namespacePattern.MatchString(provider.Namespace) || provider.Table != "" && provider.Namespace == "" {
			add(namespaceKey, fmt.Errorf("expected at most 32 lower-case letters, digits and hyphens, not %q", provider.Namespace))
		}
		for _, earlier := range providers[:index] {
			if earlier.Issuer == provider.Issuer && provider.Issuer != "" {
				add(".issuer", fmt.Errorf("[%s] has the same issuer, so a token would have two accounts", earlier.GetTable()))
			}
			if earlier.Namespace == provider.Namespace {
				add(namespaceKey, fmt.Errorf("[%s] has the same namespace, so their users would share accounts", earlier.GetTable()))
			}
		}
	}
	return problems
}
