package sfuticket

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
)

var (
	issuedAt   = time.Unix(1_800_000_000, 0)
	signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testTicket = Ticket{
		RoomID: "!" + strings.Repeat("A", 43) + ":north.test", MembershipID: event.MembershipID{1}, UserID: "@anna:north.test", DeviceID: "phone",
		Name: "Anna", Kind: "guest", MaySend: true, Audience: "https://sfu.test", ExpiresAt: issuedAt.Add(Lifetime),
	}
)

func verifyAt(text string, now time.Time) (Ticket, error) {
	return Verify(text, testTicket.Audience, func(string) (ed25519.PublicKey, error) { return signingKey.Public().(ed25519.PublicKey), nil }, now)
}

func signTestTicket(t *testing.T) string {
	signed, err := Sign(testTicket, signingKey, issuedAt)
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestTicketIsValidForItsLifetime(t *testing.T) {
	signed := signTestTicket(t)
	for age, isValid := range map[time.Duration]bool{-maxClockLead - time.Second: false, -maxClockLead: true, 0: true, Lifetime - time.Millisecond: true, Lifetime: false} {
		ticket, err := verifyAt(signed, issuedAt.Add(age))
		if isValid && ticket != testTicket || isValid == errors.Is(err, ErrInvalid) || errors.Is(err, ErrExpired) != (age == Lifetime) {
			t.Errorf("at the age %v the ticket is %+v with the error %v, expected valid: %t", age, ticket, err, isValid)
		}
	}
}

func TestChangedTicketIsRefused(t *testing.T) {
	signed := signTestTicket(t)
	rapid.Check(t, func(t *rapid.T) {
		index := rapid.IntRange(0, len(signed)-1).Draw(t, "index")
		changed := signed[:index] + rapid.StringMatching(`[\w.=-]{0,2}`).Draw(t, "replacement") + signed[index+1:]
		if _, err := verifyAt(changed, issuedAt); errors.Is(err, ErrInvalid) == (changed == signed) {
			t.Fatalf("the error for %q is %v", changed, err)
		}
	})
}

func TestAuthenticTokenThatIsNoTicketIsRefused(t *testing.T) {
	for expectedCause, change := range map[string]func(*jwt.Token, jwt.MapClaims){
		"header typ":          func(token *jwt.Token, _ jwt.MapClaims) { token.Header["typ"] = "JWT" },
		"signing method none": func(token *jwt.Token, _ jwt.MapClaims) { token.Header["alg"] = "none" },
		"not the home server": func(_ *jwt.Token, content jwt.MapClaims) { content["sub"] = "@anna:south.test" },
		"audience is []":      func(_ *jwt.Token, content jwt.MapClaims) { delete(content, "aud") },
		"https://other.test": func(_ *jwt.Token, content jwt.MapClaims) {
			content["aud"] = []string{testTicket.Audience, "https://other.test"}
		},
		"no expiry":          func(_ *jwt.Token, content jwt.MapClaims) { delete(content, "exp") },
		"expires in 1h":      func(_ *jwt.Token, content jwt.MapClaims) { content["exp"] = issuedAt.Add(time.Hour).Unix() },
		"hexadecimal digits": func(_ *jwt.Token, content jwt.MapClaims) { content["membership"] = "01" },
		"room ID":            func(_ *jwt.Token, content jwt.MapClaims) { content["room"] = "lobby" },
		"limit is":           func(_ *jwt.Token, content jwt.MapClaims) { content["name"] = strings.Repeat("a", MaxSize) },
	} {
		content := jwt.MapClaims{}
		token, _, err := jwt.NewParser().ParseUnverified(signTestTicket(t), content)
		if err != nil {
			t.Fatal(err)
		}
		change(token, content)
		signed, err := token.SignedString(signingKey)
		if err == nil {
			_, err = verifyAt(signed, issuedAt)
		}
		if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("the error is %v, expected one with %q", err, expectedCause)
		}
	}
}

func TestNormalizeURL(t *testing.T) {
	for text, expected := range map[string]string{
		"HTTPS://SFU.Example.org:443/": "https://sfu.example.org", "wss://a.test:8443/Media//": "wss://a.test:8443/Media",
		"http://127.0.0.1:7890": "http://127.0.0.1:7890", "ws://[::1]:80/": "ws://[::1]", "http://localhost": "http://localhost",
		"": "", "sfu.test": "", "http://sfu.test": "", "ws://10.0.0.1": "", "javascript://a.test/%0Aalert(1)": "", "https://": "", "https://a.test:": "",
		"https://user@a.test": "", "https://a.test?": "", "https://a.test/#b": "", "https://a.test:65536": "", "https://a.test/a b": "", "https://ä.test": "",
		`https://a.test\@b.test`: "", "https://a.test/" + strings.Repeat("a", MaxURLSize): "", "https://a.test/" + strings.Repeat("^", MaxURLSize/2): "",
	} {
		if actual, err := NormalizeURL(text); actual != expected || (err == nil) != (expected != "") {
			t.Errorf("NormalizeURL(%q) is %q with the error %v, expected %q", text, actual, err, expected)
		}
	}
}

func TestNormalFormOfAURLIsItsOwn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		normalized, err := NormalizeURL(rapid.StringMatching(`(https|WSS)://[aB.\[\]:%1]{1,6}(:443|:0443|:8)?(/[a/%2F^.]{0,6})?`).Draw(t, "text"))
		if again, _ := NormalizeURL(normalized); err == nil && again != normalized {
			t.Fatalf("the normal form %q has the normal form %q", normalized, again)
		}
	})
}
