// Uploads stdin as a live recording to the tus endpoint in the first argument. docs/guides/recipes.md has the command.
const tus = require('tus-js-client');

new tus.Upload(process.stdin, {
  endpoint: process.argv[2],
  headers: {Authorization: `Bearer ${process.env.TOKEN}`},
  uploadLengthDeferred: true,
  chunkSize: 1 << 20,
  retryDelays: Array(300).fill(1000),
  onError: (error) => { console.error(error.message); process.exit(1); },
}).start();
