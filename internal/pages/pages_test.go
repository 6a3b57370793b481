package pages

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestHandler(t *testing.T) {
	for _, test := range []struct {
		method, path   string
		expectedStatus int
		expectedType   string
	}{
		{http.MethodGet, "/", http.StatusOK, "text/html"},
		{http.MethodGet, "/federation.html", http.StatusOK, "text/html"},
		{http.MethodGet, "/call.js", http.StatusOK, "text/javascript"},
		{http.MethodGet, "/key-worker.js", http.StatusOK, "text/javascript"},
		{http.MethodGet, "/timer-worker.js", http.StatusOK, "text/javascript"},
		{http.MethodGet, "/media-worker.js", http.StatusOK, "text/javascript"},
		{http.MethodGet, "/style.css", http.StatusOK, "text/css"},
		{http.MethodGet, "/pages.go", http.StatusNotFound, "text/plain"},
		{http.MethodPost, "/", http.StatusMethodNotAllowed, "text/plain"},
	} {
		response := httptest.NewRecorder()
		NewHandler(Options{}).ServeHTTP(response, httptest.NewRequest(test.method, test.path, nil))
		contentType := response.Header().Get("Content-Type")
		if response.Code != test.expectedStatus || !strings.HasPrefix(contentType, test.expectedType) {
			t.Errorf("%s %s: got %d %q, expected %d %q", test.method, test.path, response.Code, contentType, test.expectedStatus, test.expectedType)
		}
		policy := response.Header().Get("Content-Security-Policy")
		if response.Code == http.StatusOK && (!strings.HasPrefix(policy, "default-src 'none';") || strings.Contains(policy, "unsafe")) {
			t.Errorf("%s: Content-Security-Policy is %q, expected one that denies by default", test.path, policy)
		}
	}
}

func TestOnlyAWildcardDomainAllowsRequestsToSubdomains(t *testing.T) {
	for _, hasWildcardDomain := range []bool{false, true} {
		response := httptest.NewRecorder()
		NewHandler(Options{HasWildcardDomain: hasWildcardDomain}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "https://a.example:8443/", nil))
		_, sources, _ := strings.Cut(response.Header().Get("Content-Security-Policy"), "connect-src")
		if sources, _, _ = strings.Cut(sources, ";"); strings.Contains(sources, " https://*.a.example:8443") != hasWildcardDomain {
			t.Errorf("hasWildcardDomain is %t, and connect-src is %q", hasWildcardDomain, sources)
		}
	}
}

func TestOnlyAHostNameEntersThePolicy(t *testing.T) {
	for _, host := range []string{"", "example;.a.example", "a.example,sandbox", "*", "a.example:*", "[::1]:8443"} {
		request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Host = host
		NewHandler(Options{HasWildcardDomain: true}).ServeHTTP(response, request)
		if policy := response.Header().Get("Content-Security-Policy"); policy != contentSecurityPolicy {
			t.Errorf("host %q: the policy is %q, expected contentSecurityPolicy", host, policy)
		}
	}
}

// A server of one node can get more while its page is open.
func TestPolicyAllowsRequestsToNodesThatAreAddedLater(t *testing.T) {
	response := httptest.NewRecorder()
	NewHandler(Options{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	_, sources, _ := strings.Cut(response.Header().Get("Content-Security-Policy"), "connect-src")
	sources, _, _ = strings.Cut(sources, ";")
	for _, expected := range []string{"https:", "http://127.0.0.1:*", "http://localhost:*"} {
		if !strings.Contains(sources+" ", " "+expected+" ") {
			t.Errorf("connect-src is %q, expected it to have %q", sources, expected)
		}
	}
}

func TestScriptIsCompressedAndRevalidated(t *testing.T) {
	getScript := func(headerName, value string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(http.MethodGet, "/call.js", nil), httptest.NewRecorder()
		request.Header.Set(headerName, value)
		NewHandler(Options{}).ServeHTTP(response, request)
		return response
	}
	plain, compressed := getScript("Accept-Encoding", "gzip;q=0"), getScript("Accept-Encoding", "br, gzip")
	if plain.Header().Get("Content-Encoding") != "" || compressed.Header().Get("Content-Encoding") != "gzip" {
		t.Fatalf("the headers are %v and %v, expected only the second to state gzip", plain.Header(), compressed.Header())
	}
	reader, err := gzip.NewReader(compressed.Body)
	if err != nil {
		t.Fatal(err)
	}
	if content, err := io.ReadAll(reader); err != nil || !bytes.Equal(content, plain.Body.Bytes()) {
		t.Errorf("the decompressed script has %d bytes with error %v, expected the %d of the plain one", len(content), err, plain.Body.Len())
	}
	for entityTag, expected := range map[string]int{compressed.Header().Get("ETag"): http.StatusNotModified, `W/"0"`: http.StatusOK} {
		if status := getScript("If-None-Match", entityTag).Code; status != expected {
			t.Errorf("the status for If-None-Match %s is %d, expected %d", entityTag, status, expected)
		}
	}
}
