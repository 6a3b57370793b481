# Trusted names, and several providers

## Names

A device wrote its own display name, so anyone could be the mayor. The home server now copies the token's name and kind into the entry. That adds 4 bytes and the name to a roster
member, or 2 without a name: 40 KB for 2,000 names of 16 bytes.

Refusing an entry with a bad name was my first plan. Release 0.3 accepts and relays any unknown field, so a hostile server could then have split the room, or closed an honest relay's link. Instead the
field is `bytes`, and every reader cleans it. Look-alike letters stay, since no rule separates them from real names.

For OIDC the kind has no default claim. Providers use `kind` for other things, and an unknown kind must refuse the token, or a misspelt recorder would be a person.

## Providers

Each further provider is a table whose name is its namespace, so the file cannot state two for one namespace. An array of tables would have needed that check, and
conflicts with the loader's merging of repeated tables. The token's `iss` selects the keys, so one provider cannot sign for another. The [list of owners](../interfaces/account-owners.md) already had namespaces.
