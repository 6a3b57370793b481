package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type guestCommand struct {
	Link   guestLinkCommand   `cmd:"" help:"Create a guest link and print its URL."`
	Links  guestLinksCommand  `cmd:"" help:"List a room's guest links on this server."`
	Revoke guestRevokeCommand `cmd:"" help:"Revoke a guest link. Admitted guests stay."`
	Redeem guestRedeemCommand `cmd:"" help:"Become a guest, and print the token."`
}

type knockCommand struct {
	List   knockListCommand   `cmd:"" help:"List the waiting room, oldest first."`
	Admit  knockAdmitCommand  `cmd:"" help:"Admit users from the waiting room."`
	Refuse knockRefuseCommand `cmd:"" help:"Refuse users in the waiting room."`
	Wait   knockWaitCommand   `cmd:"" unbounded:"" help:"Knock, and wait for the answer. 'rollcall join --knock' also joins."`
}

// guestRoomArguments selects a room and the user who acts in it.
type guestRoomArguments struct {
	userFlags
	roomArgument
}

func (a *guestRoomArguments) newServices() (*client.Services, error) {
	return newServices(a.resolveUserEndpoint(true))
}

// guestURLArguments is for a command that prints links.
type guestURLArguments struct {
	guestRoomArguments
	PublicURL string `placeholder:"URL" help:"The server's URL for guests (default: the one that this command uses)."`
}

func (a *guestURLArguments) resolvePublicURL(console *Console) (string, error) {
	if a.PublicURL != "" {
		// A guest's SDK applies the same check.
		if _, err := client.NewServices(client.Options{ServerURL: a.PublicURL, Token: client.NewStaticToken("")}); err != nil {
			return "", fmt.Errorf("--public-url: %w", err)
		}
		return a.PublicURL, nil
	}
	options, err := a.resolveUserEndpoint(false)
	if err == nil && a.Server == "" {
		console.printNotice("Links name the listener %s. Add --public-url if guests reach the server at another address.", options.ServerURL)
	}
	return options.ServerURL, err
}

type guestLinkCommand struct {
	guestURLArguments
	Lifetime time.Duration `default:"168h" help:"How long the link can be redeemed."`
	MaxUses  uint32        `placeholder:"N" help:"How often it can be redeemed (default: any number of times)."`
}

func (c *guestLinkCommand) Validate() error {
	if c.Lifetime < time.Second || c.Lifetime > limits.MaxGuestLinkLifetime {
		return fmt.Errorf("--lifetime is %v, expected 1s to %v", c.Lifetime, limits.MaxGuestLinkLifetime)
	}
	return nil
}

func (c *guestLinkCommand) Run(ctx context.Context, console *Console) error {
	services, err := c.newServices()
	if err != nil {
		return err
	}
	publicURL, err := c.resolvePublicURL(console)
	if err != nil {
		return err
	}
	response, err := services.Guests.CreateGuestLink(ctx, &pb.CreateGuestLinkRequest{RoomId: c.Room, LifetimeSeconds: uint32(c.Lifetime / time.Second), MaxUses: c.MaxUses})
	if err != nil {
		return err
	}
	console.printLine("%s", client.GuestURL{ServerURL: publicURL, RoomID: c.Room, Secret: response.Link.Secret}.Format())
	console.printNotice("Link %s expires at %s.", response.Link.LinkId, response.Link.ExpiresAt.AsTime().Format(time.RFC3339))
	return console.checkReceipt(response, err)
}

type guestLinksCommand struct {
	guestURLArguments
	JSON bool `help:"Print the API's response."`
}

func (c *guestLinksCommand) Run(ctx context.Context, console *Console) error {
	services, err := c.newServices()
	if err != nil {
		return err
	}
	response, err := services.Guests.ListGuestLinks(ctx, &pb.ListGuestLinksRequest{RoomId: c.Room})
	if err != nil {
		return err
	}
	if c.JSON {
		return console.printMessage(response)
	}
	publicURL, err := c.resolvePublicURL(console)
	if err != nil {
		return err
	}
	table := terminal.NewTable(console.Stdout, "LINK", "CREATOR", "EXPIRES", "USES", "URL")
	for _, link := range response.Links {
		expiry, uses := link.ExpiresAt.AsTime().Format(time.RFC3339), fmt.Sprint(link.UseCount)
		if link.IsRevoked {
			expiry = "revoked"
		}
		if link.MaxUses != 0 {
			uses += fmt.Sprint(" of ", link.MaxUses)
		}
		table.AddRow(link.LinkId, link.CreatorId, expiry, uses, client.GuestURL{ServerURL: publicURL, RoomID: c.Room, Secret: link.Secret}.Format())
	}
	return table.Flush()
}

type guestRevokeCommand struct {
	guestRoomArguments
	Link string `arg:"" help:"The link's URL, or its ID as 'guest links' prints it."`
}

func (c *guestRevokeCommand) Run(ctx context.Context, console *Console) error {
	services, err := c.newServices()
	if err != nil {
		return err
	}
	linkID := c.Link
	if link, err := client.ParseGuestURL(c.Link); err == nil {
		linkID = link.Secret[:min(len(link.Secret), event.GuestLinkIDLength)]
	}
	return console.checkReceipt(services.Guests.RevokeGuestLink(ctx, &pb.RevokeGuestLinkRequest{RoomId: c.Room, LinkId: linkID}))
}

type guestRedeemCommand struct {
	URL    string `arg:"" help:"The guest link, in single quotes."`
	Name   string `arg:"" help:"The name that moderators and members see."`
	CAFile string `env:"ROLLCALL_CA_FILE" placeholder:"FILE" help:"PEM certificates to trust in addition to the system's."`
}

func (c *guestRedeemCommand) Run(ctx context.Context, console *Console) error {
	link, linkError := client.ParseGuestURL(c.URL)
	tlsConfig, err := serverFlags{CAFile: c.CAFile}.loadTLSConfig()
	if err = errors.Join(linkError, err); err != nil {
		return err
	}
	guest, err := client.RedeemGuestLink(ctx, client.Options{TLSConfig: tlsConfig}, link, c.Name)
	if err != nil {
		return err
	}
	console.printLine("%s", guest.Token)
	console.printNotice("This token of %s opens room '%s' on %s until %s.", guest.UserId, link.RoomID, link.ServerURL, guest.ExpiresAt.AsTime().Format(time.RFC3339))
	return nil
}

type knockListCommand struct {
	guestRoomArguments
	JSON bool `help:"Print the API's response."`
}

func (c *knockListCommand) Run(ctx context.Context, console *Console) error {
	services, err := c.newServices()
	if err != nil {
		return err
	}
	response, err := services.Guests.ListKnocks(ctx, &pb.ListKnocksRequest{RoomId: c.Room, Limit: math.MaxUint32})
	if err != nil {
		return err
	}
	if c.JSON {
		return console.printMessage(response)
	}
	table := terminal.NewTable(console.Stdout, "USER", "KIND", "SINCE", "NAME")
	for _, knock := range response.Knocks {
		table.AddRow(knock.UserId, event.FormatKind(knock.Kind), time.UnixMilli(knock.KnockedAtMs).UTC().Format(time.RFC3339), knock.Name)
	}
	return table.Flush()
}

type knockSelectionArguments struct {
	guestRoomArguments
	Users []string `arg:"" optional:"" help:"User IDs, as 'knock list' prints them."`
	All   bool     `help:"Everyone in the waiting room."`
}

func (a *knockSelectionArguments) Validate() error {
	if a.All == (len(a.Users) > 0) {
		return errors.New("give either user IDs or --all")
	}
	return nil
}

// reportCount fails if a named user had no knock.
func (a *knockSelectionArguments) reportCount(console *Console, verb string, count uint32, err error) error {
	if err != nil {
		return err
	}
	if console.printLine("Knocks %s: %d.", verb, count); int(count) < len(a.Users) {
		return fmt.Errorf("%d of the %d users were not in the waiting room", len(a.Users)-int(count), len(a.Users))
	}
	return nil
}

type knockAdmitCommand struct{ knockSelectionArguments }

func (c *knockAdmitCommand) Run(ctx context.Context, console *Console) error {
	services, err := c.newServices()
	if err != nil {
		return err
	}
	response, err := services.Guests.AdmitKnocks(ctx, &pb.AdmitKnocksRequest{RoomId: c.Room, UserIds: c.Users, All: c.All})
	return c.reportCount(console, "admitted", response.GetCount(), err)
}

type knockRefuseCommand struct{ knockSelectionArguments }

func (c *knockRefuseCommand) Run(ctx context.Context, console *Console) error {
	services, err := c.newServices()
	if err != nil {
		return err
	}
	response, err := services.Guests.RefuseKnocks(ctx, &pb.RefuseKnocksRequest{RoomId: c.Room, UserIds: c.Users, All: c.All})
	return c.reportCount(console, "refused", response.GetCount(), err)
}

type knockWaitCommand struct{ guestRoomArguments }

func (c *knockWaitCommand) Run(ctx context.Context, console *Console) error {
	return waitForAdmission(ctx, console, c.userFlags, c.Room)
}

func waitForAdmission(ctx context.Context, console *Console, user userFlags, roomID string) error {
	services, err := newServices(user.resolveUserEndpoint(false))
	if err != nil {
		return err
	}
	defer services.Close()
	return services.WaitForAdmission(ctx, roomID, func() { console.printNotice("Waiting for a moderator's admission.") })
}

// isKnockRequired reports whether err is the refusal of a join whose user may knock.
func isKnockRequired(err error) bool {
	refusal, isRefusal := errors.AsType[*client.ServerError](err)
	return isRefusal && refusal.Denial.Cause == pb.DenialCause_DENIAL_CAUSE_MUST_KNOCK
}

// printKnockDecisions completes an export, whose rows are stays.
func (c *Console) printKnockDecisions(decisions []*pb.DecisionRecord) {
	for _, decision := range decisions {
		outcome := "refused"
		if decision.Admission != nil {
			outcome = "admitted by " + decision.Admission.ModeratorId
		}
		c.printNotice("Also stored, until %s: a knock at room %s was %s at %s.",
			time.UnixMilli(decision.ExpiresAtMs).UTC().Format(time.RFC3339), decision.RoomId, outcome, time.UnixMilli(decision.DecidedAtMs).UTC().Format(time.RFC3339))
	}
}
